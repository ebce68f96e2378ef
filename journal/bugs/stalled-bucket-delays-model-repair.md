# A stalled bucket delayed the repair of a model that a peer had

- **Status:** fixed
- **Found by:** a model, from the code, after `TestStalledObjectStoreDelaysNoWriteAndLosesNothing` had timed out once in CI while it waited for the archival. That failure did not repeat in 56 runs under load, so this cause of it is inferred.
- **Symptom:** after one failed request to each peer, the repair waited for the bucket, whose timeout is 2 minutes. The archival follows the repair.
- **Cause:** the fallback to the bucket did not ask the peers again.
- **Fix:** it asks them every 2 s until the bucket answers. [Unuploaded models](stalled-bucket-blocks-model-scrub.md) and [segments](stalled-bucket-delays-segment-read.md) needed their own fixes.
- **Test:** `TestRepairRetriesAPeerWhileTheObjectStoreIsStalled` failed without the fix.
- **Cost:** one request per peer every 2 s during a slow read of the bucket.
