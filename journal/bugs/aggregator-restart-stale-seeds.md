# A restarted aggregator did not find replaced replicas

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After all first replicas had been replaced, the next restart of the aggregators stopped all rounds.
- **Cause:** The members' addresses were only in memory.
- **Fix:** An aggregator saves them in its node directory, and tries them beside those of `cluster.json`.
- **Test:** `TestAggregatorFindsReplacedAndMovedReplicas`.
  It fails if `LoadReplicaList` omits the saved replicas.
- **Cost:** The file `replicas.json`.
