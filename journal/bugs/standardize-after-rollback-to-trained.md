# A pending standardization is applied to trained weights

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** after a rollback to a trained version, accuracy fell from 1.00 to 0.77.
- **Cause:** only the command line checked the precondition.
- **Fix:** from cluster version 3, the ledger refuses a persistent query during or after training, and a rollback to a version other than 0 cancels a pending one. `verify` follows that.
- **Test:** `TestPersistentQueryNeverFollowsTraining` and `TestReplayFollowsARollbackDuringAPendingQuery`. Both fail without the fix.
- **Cost:** the new field `Study.head_trained`. Training from before cluster version 3 is checked only by the command line.
