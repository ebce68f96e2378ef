# The time in the cluster status can decrease after restarts without a clock majority

- **Status:** open
- **Found by:** the tester of the ledger fixes, a model, from the code.
- **Symptom:** `GetClusterStatus` reports a time up to 5 s before its last one. By the code, so do heartbeats. Records, audits and the other reads are not affected.
- **Cause:** Both return the leader's estimate, which an idle leader commits every 5 s.
- **Fix:** None. Committing first, as [other reads do](ledger-time-decreases-across-replicas.md), would make the diagnosis of stalled disks and the freshness of aggregators wait for those disks. It was not tried.
- **Test:** The case of this name fails. `test/knownbugs/status_time_decreases_after_restart.py` shows it.
- **Cost:** None.
