# A grant that waits for the ledger overrides a later revocation

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Consent was active although the patient's last action was an acknowledged revocation.
- **Cause:** Both clients took `previous_position` from the identity file after their first wait for the ledger.
- **Fix:** A grant keeps the state from the start of its call or command. Only receipts of writes that were pending then advance its position. An earlier revocation can commit after a later one, so after sending one the grant checks in the audit, by nonce, that no other lies in between. A counter in the identity file was rejected: it misses other devices, and 1f132b5 could not read the file.
- **Test:** the scenarios `waiting_grant_*`, `resent_revocation_does_not_hide_a_revocation_elsewhere` of `test/decisions`. Python's run fails without the fix. `TestGrantCommandKeepsTheActiveExpiryAndUndoesNoLaterRevocation`.
  That test and two of Go's scenarios fail if `Grant` takes the position after its wait.
- **Cost:** One audit for a grant that follows a pending revocation. `AuditRevocation.nonce` is new. Replicas of 1f132b5 omit it, so such a grant may get a conflict that a repetition resolves.
