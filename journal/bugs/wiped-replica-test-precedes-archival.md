# A test wiped a replica before its peers had archived their models

- **Status:** fixed, in the test
- **Found by:** CI, where a full disk delayed the archival.
- **Symptom:** `TestWipedReplicaVotesOnlyWithTheSegmentsOfRecords` timed out while the wiped replica still counted missing models.
- **Cause:** the leader's snapshot preceded its archival of the restored models. The replica then had to list those versions from segments that the test keeps it from storing.
- **Fix:** the test waits for the archival before the wipe. Its assertions are unchanged.
- **Test:** in a build that delays the archival by 8 s, the test failed without the wait (with a timeout of 30 s), and passed 3 of 3 times with it.
- **Cost:** about 1 s of test time.
