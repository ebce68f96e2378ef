# `backup extend` left archived models lost

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** 64 models stayed lost although the second survivor had them.
- **Cause:** The retry knew only hashes, and segments are indexed by version.
- **Fix:** 03b5111 takes the versions from the records. Now every run also replaces damaged files, and a hash is lost only if no version supplied it: a lost source had marked the intact model of its rollback as lost too.
- **Test:** `TestSurvivorsThatLackDifferentSegmentsRestoreAllHistory` and `TestBackupListsOnlyModelsThatItLacksAndReplacesDeletedOnes`. `TestBackupContinuesWithoutALostSegmentOfModels` expected that wrong count, 64, and now expects 63.
  The first test fails if a lost model is retried by its hash alone. The other two fail if one lost version marks its hash as lost.
- **Cost:** The manifest has `model_file_count`.
- **The case's set-up:** `backup extend` is gone. A copy that names the survivors as sources of `restore` passes. The tests above replace the case, as checked by another tester, a model.
