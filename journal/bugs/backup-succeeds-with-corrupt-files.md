# `backup` reported success for a backup that could not be restored

- **Status:** partly fixed
- **Found by:** An independent tester, a model. Another suspected the count and the missing replay.
- **Symptom:** After one flipped bit in a model or an earlier file of records, five later runs exited with 0, and `restore` failed. `backup verify` accepted records that no replay accepts.
- **Cause:** A run only counted the models and listed the other files. The objects of an interrupted run could also hide a deleted model from that count. `backup verify` checked only hashes.
- **Fix:** Each run reads every file. An encrypted run moves a corrupt one to `damaged/`, and copies it again as it does a deleted one. Before it fills a gap, it checks that the ledger has the backup's last record.
  The index has the XOR of the models' hashes beside their count. An unencrypted run replaces a corrupt model, and fails for corrupt records or snapshot files.
  `backup verify` replays an unencrypted backup, and an encrypted one with `--root`. Without the key it says that it has not.
- **Rejected:** Reading only a share of the files in each run. That run would still report success for a backup that it has not read.
- **Tests:** `TestBackupReplacesCorruptAndDeletedFilesOfEarlierRuns`, `TestUnencryptedBackupReadsTheFilesOfEarlierRuns` and `TestVerificationRefusesRecordsThatARestoreCannotReplay`.
  The case's paths were adapted to the encrypted layout. It then failed before the fix, and passes with it.
- **Cost:** A run's duration grows with the whole backup, and no longer with the new data. The run after an interrupted one exports all records again. A replay needs room for the ledger in `$TMPDIR`.
- **Remains:** Without `--root`, `backup verify` misses a deleted model while the objects of an interrupted run outnumber the deletions. The next run replaces it.
- **Expected failure:** `TestKnownBugVerificationWithoutTheRootMissesADeletedModelBesideSurplusObjects`.
