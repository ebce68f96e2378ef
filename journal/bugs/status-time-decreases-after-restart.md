# The time in the cluster status decreased after restarts without a clock majority

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model, from the code.
- **Symptom:** `GetClusterStatus` reported a time up to 5 s before its last one.
- **Cause:** It returned the leader's estimate, which an idle leader commits every 5 s.
- **Fix:** It returns the committed time, with the bounded wait of [other reads](ledger-time-decreases-across-replicas.md). `bench` measures clock offsets with the new `estimated_time_ms`. Aggregators' heartbeats keep the estimate, so their freshness waits for no disk.
- **Test:** `TestStatusTimeNeverDecreasesAcrossReplicasAndRestarts` failed without the fix, by 1,005 ms.
- **Cost:** The call may commit an empty entry, and waits up to 0.5 s for slow disks.
