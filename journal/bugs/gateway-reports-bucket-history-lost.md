# A node without the bucket reported intact history as lost

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `accept-loss` recorded an intact segment, and an outage gave `data_loss`.
- **Cause:** Peers answered "absent" for what they had moved to the bucket.
- **Fix:** A request names the caller's object store, and a peer with another one reads that for it. `accept-loss` and `repair` ignore gateways.
- **Test:** `TestReplicaWithoutTheBucketGetsEvictedHistoryFromItsPeers`. It fails without the fix.
- **Cost:** Such a node keeps all of its history on its disk.
