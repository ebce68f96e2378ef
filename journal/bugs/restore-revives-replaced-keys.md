# After a restore, replaced keys and closed accounts are valid until `patient reapply`

- **Status:** open
- **Found by:** a review by a model.
- **Symptom:** A key that was replaced after the backup, or the key of an account that was closed after it, can grant in the restored cluster.
- **Cause:** The change was only on a majority of lost disks, and in the registrar's own file. That is beyond the minority of faults that the ledger tolerates.
- **Fix:** None exists in the ledger. With and without such a change, the backup is the same, and so is the signed grant. A rule that refuses the thief therefore refuses every patient, until a registrar supplies the difference.
  The ledger cannot tell when that is complete, because the backup also lacks the registrars that were added after it. Refusing grants until some registrar confirms would leave the others' changes open, refuse valid writes beside a reachable majority, and stop the released procedure. Disabling every key would make every patient enroll again. Neither was built.
  Only the operator knows when all registrars have finished, so the [procedure](../../docs/recovery.md#restoring) keeps the public ports closed until then.
- **Test:** `test/knownbugs/restore_revives_replaced_keys.py` shows it. Its control runs `patient reapply` first.
- **Cost:** None.
