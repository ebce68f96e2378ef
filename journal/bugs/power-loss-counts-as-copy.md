# A power loss before the watermark's sync made an intact replica count as a copy

- **Status:** fixed
- **Found by:** a model that reviewed the journal's remainders, on real processes.
- **Symptom:** After a power loss of all three replicas, two returned and took no revocation. One waited for all replicas, as a copy does.
- **Cause:** ext4 had journaled the watermark's new change time, but not its data. The [detection of a restore](in-place-restore-undetected.md) saw an old content with a late change time.
- **Fix:** Each log record has the time of its write, and the seal follows the watermark's sync. A late change time of the watermark is tolerated only if the segment has not changed since its last record or watermark.
  A crash leaves the segment so, and a restore that removes records cannot. Tolerating every log that is longer than its watermark would have hidden more restores.
- **Test:** `TestPowerLossBeforeTheWatermarkIsSyncedIsNoOverwrite` failed without the fix. `TestRestoreOfACopyFromAnInterruptedAppendIsSuspected` guards the other side.
- **Remainder:** The same loss during the watermark's write at a start, which follows no record, still counts as a copy.
- **Cost:** 9 bytes for each append, which earlier releases ignore.
