# While the bucket failed, the scrub neither counted nor repaired a model without an object

- **Status:** fixed
- **Found by:** a tester (a model), on real processes. 1f132b5 has it too.
- **Symptom:** two replicas lost four files of old models that were never uploaded, and `status` exited with 0. After the third disk was replaced, the models answered `data_loss`.
- **Cause:** the repair returned the bucket's error before it counted the model or asked a peer.
- **Fix:** if the repair of a model without a verified object fails, the scrub counts it, checks the other files, and fetches it from a peer.
- **Test:** `TestScrubRepairsAnUnuploadedModelWhileTheObjectStoreFails` fails without the fix. `TestScrubCountsNoEvictedModelWhileTheObjectStoreFails` is its control.
- **Cost:** until the bucket answers, such files return only at the scrub's rate of at most one a second. Meanwhile the replica counts as incomplete, and its catch-up of that study fetches only the head.
