# A restore of an older backup ignored the current cluster's directory

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A was restored as B. A restore of A's backup with B's directory gave C, even while B served. A patient revoked in C, a restore of B's archive was complete, and the mandate was active.
- **Cause:** Only the selected cluster's own directory supplied links, and only sources supplied successors.
- **Fix:** Every known directory whose cluster shares the history supplies its links, and the clusters outside the lineage that it names. A rehearsal's directory has another root, and does not count.
- **Test:** `TestRestoreFindsTheClusterAndArchivesOfASuccessorDirectory`.
- **Cost:** If the selected cluster has no root key, a rehearsal's directory counts as that of a successor.
