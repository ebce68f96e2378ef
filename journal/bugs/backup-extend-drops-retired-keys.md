# A backup trusted a stolen checkpoint key again

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After `backup extend`, the manifest's cluster had no retired keys and no revoked nodes.
- **Cause:** Each run replaced it with the caller's file, which may be stale.
- **Fix:** Revocations are merged, and completed from the records.
- **Test:** `TestStaleClusterFileRestoresNoTrust`. It fails without the fix.
- **Cost:** The run after a rotation reads all records.
- **The case's set-up:** `backup extend` is gone. A copy that names the survivors as sources of `restore` passes. `TestRestoreKeepsClosuresAndEndsNodeRevocations` checks the restored cluster file. The tests above replace the case, as checked by another tester, a model.
