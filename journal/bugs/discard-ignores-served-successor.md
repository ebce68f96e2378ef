# `restore --discard` revived a mandate that a served successor had revoked

- **Status:** partly fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The first restore's result had another archive, and acknowledged a revocation. A second restore with a mistaken `--discard` was complete, and the mandate was active.
- **Cause:** The command opened that archive only after the verdict, to fence it.
- **Fix:** It opens the archive before the verdict, and again before the fence. Any log object there counts as evidence that the successor served, and the refusal then no longer suggests `--discard`.
- **Test:** `TestSecondRestoreOfALogReadsButDoesNotNeedTheArchiveOfAServedSuccessor`.
- **Cost:** A rehearsal also reads that archive.
- **Remains:** If the archive is unreachable, the command warns and believes `--discard`. A successor may be discarded just because its bucket never worked.
- **Expected failure:** `TestKnownBugRestoreDiscardsAServedSuccessorWhoseArchiveIsUnreachable`, on real processes.
