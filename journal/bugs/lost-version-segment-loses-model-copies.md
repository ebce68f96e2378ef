# After a lost segment of versions, disk replacements and a restore dropped intact models

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** with one segment of version rows lost, a wiped replica fetched 134 of 1,158 models and counted as complete. After each disk had been replaced, 1,024 models were gone. A restore also omitted those models, although the backup had them.
- **Cause:** only reads took a model's hash from the version's record if its row was lost. The repair, the file check, the scrub, the upload and the restore [skipped such versions](accepted-loss-stops-model-recovery.md).
  The test for the restore showed a third case: if the segment of their positions was lost too, a backup's snapshot omitted those models, and did not count them as lost.
- **Fix:** all of them use the records in the segments of manifests. The restore takes the hashes from the backup's own list. A version whose row and manifest were both lost was [still skipped](lost-rows-and-manifests-lose-models.md).
- **Test:** `TestWipedReplicaFetchesTheModelsOfALostSegmentOfVersions` and `TestRestoreKeepsTheModelsOfALostSegmentOfVersions`, on real processes. Both fail without the fix. No test covers the upload.
- **Cost:** while such a segment is lost, each file check reads 16 segments of manifests, from the bucket if they are evicted, and does not complete without them. Small models of those versions stay in single files.
