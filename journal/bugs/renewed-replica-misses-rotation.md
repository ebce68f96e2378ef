# A node that was renewed while down missed a rotation

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It stayed at secret generation 0.
- **Cause:** The renewal discarded the key to which the secret was encrypted.
- **Fix:** A node's renewed file keeps its previous keys, in PEM blocks that TLS ignores.
- **Test:** `TestRenewedNodeAdoptsASecretFromBeforeItsRenewals`. It fails without the fix. The case kills a replica while a copied one may still be a learner, which leaves no majority: that set-up failed 9 of 25 times at 03b5111, and 14 of 25 now. A copy that first waits for `safe-to-stop` passes.
- **Cost:** A stolen credential file also decrypts retired secrets.
