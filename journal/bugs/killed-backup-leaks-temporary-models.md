# A killed backup left temporary model files for good

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After SIGKILL during a model's write, the temporary file outlasted later runs.
- **Cause:** A run deleted such files only from `records/` and `snapshot/` of the unencrypted format.
- **Fix:** It also cleans `models/`, and the whole directory of its cluster in the encrypted format. It leaves other clusters' directories alone, because a successor's log archive may share the location.
- **Tests:** `TestBackupReplacesCorruptAndDeletedFilesOfEarlierRuns` and `TestUnencryptedBackupReadsTheFilesOfEarlierRuns`. The case's paths were adapted to the encrypted layout. It then failed before the fix, and passes with it.
- **Cost:** One more listing of the backup in each run.
