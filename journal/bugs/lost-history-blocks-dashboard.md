# Lost history blocked the dashboard

- **Status:** fixed
- **Found by:** a tester (a model). The second and third symptoms were seen on real processes, and the first with a mock ledger.
- **Symptom:** With one lost segment of a study's rounds, the dashboard showed no versions, rounds or results. A result whose model was lost loaded for 2 minutes. After a restore from an incomplete log, a permanent error named a skipped version number.
- **Cause:** Every request for the state also scans the rounds from the first, and returned that scan's error. Reads of lost history retried until their timeout. The evaluation took a skipped number for a failed read.
- **Fix:** The page says that the privacy budget is unknown, and shows the rest. It lists no result of a later round until the segment is repaired. Such reads end after 8 attempts, and the evaluation ignores a skipped number.
- **Test:** `TestLostHistoryLeavesTheRestOfTheDashboardAvailable` and `TestVersionNumberThatARestoreSkippedIsNoEvaluationError`.
- **Cost:** While rounds are lost, each refresh takes about 2 s.
