# An aggregator with a stalled disk stays ready, and every cohort is short

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Rounds had 21 of 24 updates for as long as the stall lasted, while `status` showed the aggregator as ready. After a SIGKILL instead, the tester's control had 24.
- **Cause:** `RequestQuota` waits for the quota file without a timeout, and heartbeats do not depend on the disk.
- **Fix:** Files that a server can continue without go through package `ioqueue`: the quota (100 ms), the credential (500 ms), the portal's certificate (100 ms), and a client's server list and statement (2 s). An aggregator waits at most 10 s for its tasks at a shutdown. [Retained updates](stalled-spill-file-stops-study.md) need another rule. See the [measurements](../measurements/server-dependencies.md).
- **Test:** `TestAggregatorWithStalledFilesPublishesAndCanBeStopped` replaces the expected failure. It and `TestStalledCertificateFileBlocksNoHandshake` failed without the fix. The case and its control pass.
- **Cost:** If all aggregators crash while their disks are slow, the files can lack a block of quota, as after a power loss. Publication then limits the cohort.
