# With a slow disk, staff got an audit before its entry in the access log was durable

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** With the log's fsync delayed by 3 s, an auditor got the audit after 0.3 s. A power loss would then have left no trace of the read.
- **Cause:** A read waited 250 ms for the fsync, and then succeeded without it.
- **Fix:** It waits for the fsync, and gets `unavailable` after 5 s. Each role has its own slots, so these waits delay no patient and no aggregator.
- **Rejected:** `unavailable` after 250 ms. With slow disks at all replicas, no staff read would ever succeed.
- **Test:** `TestStaffReadWaitsForItsSyncOrIsRefused` failed without the fix.
- **Cost:** A logged read by staff is as slow as the replica's disk, until the client tries another replica.
