# A lost segment of records ended all backups

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `backup` and `backup extend` failed for good.
- **Cause:** A backup was a dense prefix of the records, which a restore replays.
- **Fix:** At a lost segment, the backup stores a checkpoint of the state with its remaining segments, and continues from there. Later runs and survivors add the segments that it lacks. Replaying records without their manifests was rejected unbuilt: it would lose spent budgets and earnings.
- **Test:** `TestBackupContinuesAndRestoresAfterEverySegmentIsLost` and `TestSurvivorsThatLackDifferentSegmentsGiveACompleteBackup`. Both fail without the fix. `TestSnapshotGetsEvictedSegmentsAndItsLostOneFromTheBucket` adds a bucket.
- **Cost:** The procedure `ExportSnapshot`, and `snapshot/` in such a backup, which earlier releases cannot read. Its restore trusts the state instead of replaying it.
