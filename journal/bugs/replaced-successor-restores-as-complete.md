# A replaced successor's log restored as complete, and revived a revoked mandate

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A was restored as B, and again as C, each with its own archive. A patient revoked in C. A restore of B's archive was complete, and the mandate was active.
- **Cause:** A restore recorded its result only in the selected cluster's archive, and not in those of the others that it replaced.
- **Fix:** [Links between archives](../decisions/complete-restore.md#other-restores-of-the-same-history).
- **Test:** `TestLogOfAReplacedSuccessorIsNotComplete`.
- **Cost:** A restore writes to its predecessors' archives, and waits 20 s for each silent one.
- **Rejected:** The fence as evidence. An interrupted restore leaves one too, and must be repeatable.
- **Remains:** B's archive was unreachable at C's restore, and A's archive or B's cluster directory is unavailable at B's. The first restore warns. The second lists an unreadable archive among its assumptions. `TestKnownBugReplacedSuccessorIsCompleteIfNoReachableArchiveNamesItsReplacement` shows that.
