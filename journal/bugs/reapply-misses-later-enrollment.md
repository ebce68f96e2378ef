# `patient reapply` skips the closure of a patient who enrolled after the backup

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The closed ID was invited again, and granted.
- **Cause:** `reapply` took `not_found` to mean that the ID never returns.
- **Fix:** It enrolls the ID with the disabled key, and closes it. It no longer disables the key of a patient who enrolled after the restore.
- **Test:** `TestKeyReplacementsAndClosuresThatARestoreLostAreReapplied`. Like the case, it renews the invitations after the restore, and tries to grant. It replaces the case: that expects the word "closed" for the old key, which the restored ledger does not know and answers with `bad_signature`.
  The test fails if `reapply` skips the closure of an unknown ID.
- **Cost:** None.
