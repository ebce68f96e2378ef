# A restarted aggregator did not find replaced replicas

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After all first replicas had been replaced, the next restart of the aggregators stopped all rounds.
- **Cause:** The members' addresses were only in memory.
- **Fix:** An aggregator saves them in its node directory, and tries them beside those of `cluster.json`.
- **Test:** `TestAggregatorFindsReplacedAndMovedReplicas` calls the new code, so only the tester's script was seen to fail without the fix.
- **Cost:** The file `replicas.json`.
