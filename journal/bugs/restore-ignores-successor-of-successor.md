# `restore` did not see the successor of a successor

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A was restored as B, and B as C. If B had never started, a restore of A with `--discard` for B revived a mandate that was revoked in C. If C still served, an incomplete restore of A left two clusters serving.
- **Cause:** The command followed `successors/` for one step only, and B's restore wrote to no archive that was not B's and a source.
- **Fix:** [Links between archives](../decisions/complete-restore.md#other-restores-of-the-same-history).
- **Test:** `TestRestoreFindsTheSuccessorOfASuccessorThatNeverStarted`.
- **Cost:** A restore from a backup or a replica also reads and fences the archive that the cluster directory names.
