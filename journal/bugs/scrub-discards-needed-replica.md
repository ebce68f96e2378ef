# Beside a stalled disk, the scrub discarded a replica that the majority needed

- **Status:** fixed, before any release
- **Found by:** the tester of the [scrub of the live state](live-state-never-scrubbed.md), a model.
- **Symptom:** One replica had a flipped bit in an old log record, and another's disk was stalled. The first quarantined its data, and no revocation was acknowledged. Replacing the stalled disk then left no majority for good.
- **Cause:** Each voter with a recent probe counted toward the remaining majority, and a probe needs no disk.
- **Fix:** A voter counts only if none of its writes was slow during the whole wait, and it has applied an entry that was committed since the wait began. A replica whose own disk has no room for a snapshot keeps its data too.
- **Test:** `TestDamagedReplicaKeepsItsDataBesideAStalledDisk`, which failed without the fix.
- **Cost:** Beside a disk that stays slow, a damaged replica is not repaired. `status` keeps reporting it.
