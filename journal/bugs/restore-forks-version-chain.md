# After a restore, a suspended study publishes, and a version number gets a second model

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A study that a reviewer had suspended after the backup published at once. `model get --version 4` returned another hash than before the restore.
- **Cause:** The restore suspended the mandates, but kept each study's review state and next version number.
- **Fix:** The restore of an incomplete log suspends every study, and skips the number of every version that could have been published. See [the decision](../decisions/complete-restore.md).
- **Test:** `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun`, `TestReplicasArchiveAndCopyManySkippedVersions`.
- **Cost:** One record per skipped number. Round numbers and positions are still used again, under a new cluster ID.
