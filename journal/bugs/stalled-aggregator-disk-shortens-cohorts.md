# An aggregator with a stalled disk stays ready, and every cohort is short

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Rounds had 21 of 24 updates for as long as the stall lasted, while `status` showed the aggregator as ready. After a SIGKILL instead, the tester's control had 24.
- **Cause:** `RequestQuota` waits for the quota file without a timeout, and heartbeats do not depend on the disk.
- **Test:** `TestKnownBugQuotaRequestWaitsForAStalledDiskAfterItsCancellation` shows it.
