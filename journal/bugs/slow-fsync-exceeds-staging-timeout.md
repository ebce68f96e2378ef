# No study published while the majority needed a slow disk

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** with one replica down, and fsyncs of 1.1 s on another, consent writes committed but models were not staged.
- **Cause:** a staging ended after 2 s without a transferred byte, and storing a model takes several fsyncs.
- **Fix:** for 8 s, the replica's answers to keepalives also count as progress. A silent replica still fails after 2 s. The case then had 5 versions in 130 s, with rounds of 15 s.
- **Test:** `TestStagingWaitsForASlowDiskButNotForASilentReplica`, which fails without the fix.
- **Cost:** a staging that needs a stalled disk fails after about 10 s, in place of 2 s.
