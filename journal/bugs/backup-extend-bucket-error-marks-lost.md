# An error of the bucket marked a model as lost

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After one status 503, the backup listed an intact model as lost.
- **Cause:** Every error of a segment read was wrapped in `ErrMissing`.
- **Fix:** Only an absence counts. Any other error, or an object in an archive tier, fails the command. 03b5111 had only made a second run retry.
- **Test:** `TestObjectStoreErrorIsNotALostModel`. It fails without the fix.
- **Cost:** None.
- **The case's set-up:** `backup extend` is gone. A copy that names the survivors as sources of `restore` passes. The tests above replace the case, as checked by another tester, a model.
