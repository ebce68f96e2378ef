# `patient close` did not cancel an unused replacement code

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** After the closure, the earlier code still registered a key, which read the patient's audit.
- **Cause:** A code depended only on the key generation, which a closure does not change.
- **Fix:** The code's MAC also covers the number of closures of the account. So each `patient close` cancels the earlier codes, and a later code works. The command carries that number, and the state machine compares it, which orders a redemption in flight against the closure.
- **Test:** `TestEachClosureCancelsTheCodesIssuedBeforeIt`, `TestCodeVerifiedBeforeAClosureOrANewSecretChangesNothing` and `TestCodeConditionsAreCheckedAgainstTheStoredClosuresAndLedgerTime`.
- **Cost:** It needs cluster version 4, which adds `Command.code_conditions`, and a count in the row of an account that was closed twice. The upgrade cancels the unused codes of closed accounts, because the ledger cannot tell whether they precede the closure.
