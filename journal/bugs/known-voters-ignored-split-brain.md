# A replica elected itself although `members.json` named other voters

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model.
- **Symptom:** Started on its original `data/` from before the cluster grew, it acknowledged a revocation that was lost, and then panicked.
- **Cause:** The stored names counted only if the data was a copy. A heartbeat's commit index was not compared with the log.
- **Fix:** `members.json` also holds an applied index, written at each start and each change of voters. A shorter log is evidence of a rollback, and so is such a heartbeat. A missing name alone would not do: the file may predate a removal.
- **Test:** `TestOriginalDataFromBeforeGrowthWaitsForLaterMembers` and `TestCommitIndexBeyondTheLogIsEvidenceOfRollback` failed without the fix.
- **Cost:** One file write at each start.
