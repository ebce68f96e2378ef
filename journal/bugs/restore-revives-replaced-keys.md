# After a restore, replaced keys and closed accounts are valid until `patient reapply`

- **Status:** fixed
- **Found by:** a review by a model.
- **Symptom:** A key that was replaced after the backup, or the key of an account that was closed after it, can grant in the restored cluster.
- **Cause:** The change was only on a majority of lost disks, and in the registrar's own file. That is beyond the minority of faults that the ledger tolerates.
- **Fix:** After an incomplete log, the ledger rejects the restored patients' grants until every registrar has run `patient reapply`. An earlier analysis rejected that, because a backup lacks the registrars who were added after it. The old cluster directory lists their certificates, and `--registrar` adds others. See [the decision](../decisions/complete-restore.md).
- **Test:** `TestKeyReplacementsAndClosuresThatARestoreLostAreReapplied`, `TestIncompleteLogMakesGrantsWaitForEveryRegistrarAndAReviewer`.
- **Cost:** Grants wait for the slowest registrar.
