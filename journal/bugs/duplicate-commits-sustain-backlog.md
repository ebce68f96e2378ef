# After a short spike, duplicate commits keep the ledger overloaded

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With 300 ms between the replicas and 1,900 revocations a second, a spike of 3 s raised the median latency from 0.6 s to several seconds, for as long as the load lasted.
- **Cause:** The leader's queue outlasts the client's delay before a second attempt, and both copies take a slot of the log. 13 to 51% of the applied commands were repetitions.
- **Fix:** The leader answers a copy of an unanswered write with the original's results, and does not queue it. A voter no longer limits its handshakes to 200 a second only because its commits take long.
  The case has a p50 of 0.61 s. At `dade5696` it ended without a verdict, because the generators lagged by 1.55 s.
- **Test:** `TestQueuedWriteThatAnotherReplicaRepeatsEntersTheLogOnce` and `TestBacklogCountsOnlyWhileTheLeaderAnswersAndExcludesAGatewaysWindow`.
- **Cost:** The leader keeps one more copy of each unanswered write's first command. A copy still costs a handshake, and one that arrives after the answer still enters the log.
