# `backup extend` kept a deposed leader's entries

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It then refused the survivor with an acknowledged account closure.
- **Cause:** Survivors were compared by position, and the backup did not know which records were uncommitted.
- **Fix:** Records beyond a survivor's commit index form a tail, with the term and index of its log. Committed records, or the tail of a later log, replace it. A survivor that is behind is no longer an error.
- **Test:** `TestExtensionIsIndependentOfTheOrderOfSurvivors`, which fails if terms are ignored, and `TestSurvivorWithOtherCommittedRecordsIsRefused`. The case expects `status` to exit with 0 while a replica is down, which 03b5111 changed. A copy that ignores that one exit status passes. `TestKnownBugUnmarkedTailOfAnEarlierReleaseRefusesASurvivor` shows what remains.
- **Cost:** The manifest has `last_entry`, and `backup extend` reads the whole backup. A tail that an earlier release added counts as committed.
- **The case's set-up:** `backup extend` is gone. A copy that names the survivors as sources of `restore` passes. The tests above replace the case, as checked by another tester, a model.
