# A device whose first grant follows a restore discards its charges at the next restore

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Six published versions include a patient who signed for four, in Go and in Python: two from an old phone, and from a new phone two after each of two restores.
- **Cause:** The first grant after a restore may have the previous position 0, so the device skipped [the read of the other devices' charges](restore-forgets-own-charges.md).
- **Fix:** In a cluster with previous IDs, the device reads them once under every grant.
- **Test:** `TestFirstGrantAfterARestoreReadsTheSpentBudgetOnce` and `test_first_grant_after_a_restore_reads_the_spent_budget_once`.
- **Cost:** In a restored cluster, one `ListDeviceMandates` call before the first charge under each first grant.
