# An enrollment code could be redeemed after its expiry, or after a new ledger secret

- **Status:** fixed
- **Found by:** a tester, a model, as a suspicion from reading the code. It was confirmed by reading, and not reproduced on processes.
- **Symptom:** After a pause of the replicas, ledger time stands still until the clocks are confirmed again, and an expired code passed. A redemption in flight could commit after the expiry, or after `rotate-secret ledger`.
- **Cause:** Only the replica that took the call checked the expiry and the secret, before it proposed the command.
- **Fix:** `Command.code_conditions` carries both, and the state machine checks them. While ledger time is unconfirmed, a code that has expired by the replica's own clock gets `unavailable`.
- **Test:** `TestCodeIsNotRedeemedWhileOnlyStoppedLedgerTimePrecedesItsExpiry`, `TestCodeVerifiedBeforeAClosureOrANewSecretChangesNothing` and `TestCodeConditionsAreCheckedAgainstTheStoredClosuresAndLedgerTime`.
- **Cost:** About 10 bytes in the record of a redemption. A code's lifetime counts from ledger time, so one that is issued after that has stood still for longer than the lifetime cannot be redeemed.
