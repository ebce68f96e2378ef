# A stalled bucket delayed the read of a segment that a peer had

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** two replicas lacked a segment while the third restarted. Reads failed for 60 s after it was ready again.
- **Cause:** the [fix for models](stalled-bucket-delays-model-repair.md) did not cover segments.
- **Fix:** both use `segment.ReadObjectOrRetryPeers`. On real processes, the read succeeded 0.6 s after the restart.
- **Test:** `TestRepairRetriesAPeerWhileTheObjectStoreIsStalled` in `segment` fails without the fix.
- **Cost:** one request per peer every 2 s during a slow read of the bucket.
