# A phone whose health store is locked spends its whole privacy budget on zeros

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 10 or 11 of 12 paid contributions read no record.
- **Cause:** A session checked in and charged the budget before it read the records, and any error became zeros.
- **Fix:** A device checks its records and the study's code first, and a study that receives mostly zeros pauses: [Wasted budget](../decisions/wasted-budget.md).
- **Test:** `TestEmptyOrLockedStoreNeitherEndsEligibilityNorUploads`, `TestUnreadableRecordsSpendNoBudget` and `test_readiness.py`.
- **Cost:** A phone reads its records up to three times for one update. If it locks between the last two reads, that update is zeros.
