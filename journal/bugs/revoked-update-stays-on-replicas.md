# After a restart, a candidate with a revoked patient's update stays on the replicas

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** The only aggregator crashed between staging and publishing, the replicas restarted, and a contributor revoked. 45 s later, two replicas held a file from which that update can be recovered exactly.
- **Cause:** `openCandidates` keeps manifests only in memory, so `DeleteObsoleteCandidates` ignores an earlier process's files. `DeleteEndedCandidates` waits for the round's end, which only a coordinator proposes.
- **Test:** `TestKnownBugRestartKeepsACandidateWithARevokedUpdate`, an expected failure.
