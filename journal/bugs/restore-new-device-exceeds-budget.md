# After a restore, a new device spends the signed budget again

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Four published versions include a patient who signed for two.
- **Cause:** The charges after the backup were on a majority of lost disks and on the lost phone.
- **Fix:** After an incomplete log, the ledger charges every patient for every round that could have run in the gap. See [the decision](../decisions/complete-restore.md).
- **Test:** `TestIncompleteLogChargesAndSkipsEveryRoundThatCouldHaveRun`, `TestReplayRequiresAnIncompleteLogToFailSafe`.
- **Cost:** At one round every 5 minutes, a gap of 3 hours spends the default 35 contributions of everyone. A complete log costs nothing.
- **The case's set-up:** An incomplete restore now suspends studies and grants. A copy that reconciles and reinstates passes. The tests above replace the case, as checked by another tester, a model.
