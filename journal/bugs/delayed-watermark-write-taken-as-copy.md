# A crash after a delayed write of the watermark counted as a copy

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model.
- **Symptom:** Two of three intact replicas elected no leader.
- **Cause:** A delayed write leaves a late change time until it is repeated, which the [detection of a restore](in-place-restore-undetected.md) took for one.
- **Fix:** The seal now follows the watermark's write. A log that ends at the watermark without a seal may have a change time that is up to a minute late.
- **Test:** `TestCrashAfterDelayedWatermarkWriteIsNoOverwrite` failed without the fix.
- **Cost:** A copy that was taken in that state, and is restored in place within a minute and without its modification times, was not detected, which is [now fixed](in-place-restore-undetected-window.md).
