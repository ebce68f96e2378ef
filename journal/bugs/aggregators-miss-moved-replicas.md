# Running aggregators did not find moved replicas

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After the documented move of all replicas, no round opened.
- **Cause:** An aggregator read `cluster.json` only at its start.
- **Fix:** It reads the file every second while its view is stale.
- **Test:** `TestAggregatorFindsReplacedAndMovedReplicas`.
  It fails if `LoadReplicaList` omits the replicas of `cluster.json`.
- **Cost:** None known.
