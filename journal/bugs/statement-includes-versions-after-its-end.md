# A statement without `--to` paid versions from after its stated end

- **Status:** fixed
- **Found by:** the independent tester of the auditor's tools, a model.
- **Symptom:** A version that was published between the command's calls was paid again by the next period.
- **Cause:** Only `--to` bounded the period.
- **Fix:** The [end of the source](statement-omits-uncommitted-version.md) bounds it too.
- **Test:** `TestOpenPeriodEndsWithItsSource` failed without the fix.
- **Cost:** None.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
