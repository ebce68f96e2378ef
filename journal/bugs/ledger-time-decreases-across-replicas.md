# Ledger time decreased between replicas, and across restarts

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model.
- **Symptom:** A read reported a time 12 s before that of a completed read when the clock majority returned. After restarts without a clock majority, it decreased by up to 5 s.
- **Cause:** Reads reported each replica's estimate, which no other replica and no disk had.
- **Fix:** Reads report the time of the last applied entry, and decide expiry with it. If it is more than 50 ms older than the read, concurrent reads first commit one entry without records. [`status`](status-time-decreases-after-restart.md) and heartbeats still have the leader's estimate.
- **Test:** `TestReportedTimeNeverDecreasesAcrossReplicasAndRestarts` failed without the fix.
- **Cost:** Such a read may wait for a commit and a second barrier, so slow disks delay it, by [at most 0.5 s](slow-disks-block-reads-and-revocations.md). Each replica causes at most 20 such entries a second. The latency was not measured.
