# A stalled bucket blocked the scrub, so `status` missed an absent model

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** a replica lacked a large model that was not yet uploaded, and `status` exited with 0 for 120 s.
- **Cause:** the scrub waited for the bucket's timeout before it counted the model. It waited as long at each study's evicted version 0.
- **Fix:** the scrub first reads the object's header with a timeout of 2 s, and treats the bucket as unreachable after that. On real processes, the file returned within 6 s. A model that already counts as missing still gets the full timeout.
- **Test:** `TestScrubCoversAnUnuploadedModelWhileTheObjectStoreIsStalled` fails without the fix.
- **Cost:** one more header request for each absent file that the scrub visits. A bucket slower than 2 s causes needless copies from the peers.
