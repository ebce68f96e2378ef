# A restarted replica refused the aggregators' evidence of a rollback

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** Two restarted replicas, one from a volume snapshot, elected a leader without a revocation that a running aggregator had seen.
- **Cause:** The server refused `Heartbeat` during recovery before it recorded `known_position`. The position was not stored, and each silent replica delayed its delivery by 300 ms.
- **Fix:** A recovering replica records the position and then refuses the call. Without a leader it stores a position beyond its log until it has recovered. An aggregator that reaches no replica calls all of them 25 ms apart.
- **Test:** `TestRecoveringReplicaUsesPositionOfAggregator`, `TestPositionReportedByAggregatorSurvivesRestart` and `TestSilentReplicasDoNotDelayEvidenceForRecoveringOne` failed without the fix.
  The case's set-up expects `status` to exit with 0 while a replica is down, which it no longer does. With that exit status ignored, the case and its control
  passed on a build that did not yet detect a restore in place. A tester, a model, confirmed that this copy is as strict.
- **Cost:** A new field of the log's identity record, which earlier releases ignore.
