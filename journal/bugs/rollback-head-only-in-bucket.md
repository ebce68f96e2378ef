# After a rollback, only the bucket had the head model

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** An outage of the bucket then stopped the study.
- **Cause:** A rollback stored its model nowhere.
- **Fix:** The call returns only once a majority has fsynced the model. It stores after the commit, which leaves no candidates to clean up. If the replica dies between the two, the others need the bucket.
- **Test:** `TestRollbackReturnsOnceAMajorityHasItsModel`. It fails without the fix.
- **Cost:** A rollback sends its model to each voter.
