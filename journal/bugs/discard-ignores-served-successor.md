# `restore --discard` revived a mandate that a served successor had revoked

- **Status:** partly fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The first restore's result had another archive, and acknowledged a revocation. A second restore with a mistaken `--discard` was complete, and the mandate was active.
- **Cause:** The command opened that archive only after the verdict, to fence it.
- **Fix:** It opens the archive before the verdict, and again before the fence. Any log object there counts as evidence that the successor served, and the refusal then no longer suggests `--discard`.
- **Test:** `TestSecondRestoreOfALogReadsButDoesNotNeedTheArchiveOfAServedSuccessor`.
- **Cost:** A rehearsal also reads that archive.
- **Later:** With an unreachable archive, the command warned and believed `--discard`. That now keeps the log complete only if the cluster's archive is reachable and has no log. `TestDiscardNeedsTheArchiveOfTheSuccessorAndFencesIt` shows it. So the discard of a cluster without a working archive suspends every mandate.
- **Remains:** A mistaken `--discard` is believed if the recorded location is reachable and empty: an empty mount point, or a cluster that served without ever writing there. A marker that the first restore writes would reveal the mount point, but its directory would belong to the operator, and could lock the ledgers' user out.
- **Expected failure:** `TestKnownBugRestoreDiscardsAServedSuccessorWhoseArchiveIsAnEmptyMountPoint`, on real processes.
