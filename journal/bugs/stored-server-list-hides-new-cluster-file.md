# A stored server list hides a new `cluster.json`

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After all servers moved, devices with the new file tried only the old addresses.
- **Cause:** Stored servers came first, and most calls end after two to four attempts.
- **Fix:** A stored list names the cluster file with which it was learned. With another file, its servers are only fallbacks. Alternating between both lists was rejected, because stale addresses would use up the attempts of an ordinary failover. A list from 1f132b5 is bound to the file with which it is first read.
- **Test:** `test_new_cluster_file_precedes_the_stored_list`, which fails without the fix, and `TestNewClusterFilePrecedesTheStoredList`.
- **Cost:** Stored lists begin with an entry `source`, which earlier releases ignore.
