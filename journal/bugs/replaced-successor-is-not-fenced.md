# A second restore left the first successor serving

- **Status:** partly fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** After two restores of one log, the first successor started again and acknowledged a revocation that the second never got.
- **Cause:** The probes, the fence and the announcement covered only the restored cluster, and not the others that the new one replaces.
- **Fix:** The fence of every replaced or discarded cluster is written to each archive among the sources. The restore fails while one with a known description answers, or its archive changes. Their nodes get the statement.
- **Test:** `TestSecondRestoreOfALogFencesTheFirstSuccessor`.
- **Cost:** Up to 10 s for each earlier successor whose addresses drop packets.
- **Later:** A successor whose archive was at no source's location was not fenced. Its object in `successors/` now holds that location, with a bucket's keys, encrypted to the root. `TestSecondRestoreOfALogFencesASuccessorWithAnotherArchive` shows it.
- **Remains:** A stopped successor learns of its end only from a node that has the statement if its restore reached no archive, or if it has no archive, an unreachable one, or has changed it.
- **Expected failure:** `TestKnownBugSecondRestoreDoesNotFenceASuccessorThatChangedItsArchive`, on real processes. That successor starts again, and acknowledges a write.
