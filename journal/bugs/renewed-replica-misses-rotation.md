# A node that was renewed while down missed a rotation

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It stayed at secret generation 0.
- **Cause:** The renewal discarded the key to which the secret was encrypted.
- **Fix:** A node's renewed file keeps its previous keys, in PEM blocks that TLS ignores.
- **Test:** `TestRenewedNodeAdoptsASecretFromBeforeItsRenewals`. It fails without the fix.
- **Cost:** A stolen credential file also decrypts retired secrets.
