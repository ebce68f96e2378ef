# `patient reapply` lists its own caller as a remaining registrar

- **Status:** fixed
- **Found by:** a tester (a model), on real processes in three sites, during the [release walkthrough](../measurements/release-walkthrough.md).
- **Symptom:** after the restore of an incomplete log, the only registrar ran `patient reapply`. It printed `Grants still wait for the registrars ["registrar"]`, although the next grant succeeded. The ledger was correct.
- **Cause:** `ReconcileAccounts` read the list from the local ledger directly after the commit, whose result can precede that ledger. The command's tests had one replica.
- **Fix:** a read barrier precedes the read.
- **Test:** `TestEveryReplicaOmitsTheCallerFromTheRemainingRegistrars` failed in 10 of 10 runs without the fix, and passed in 30 of 30 with it.
- **Cost:** one barrier for each call.
