# A renewal locked an operator out

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After an earlier revocation by name, the renewed file was refused.
- **Cause:** The command replaced the file, and then used the unregistered credential to register itself.
- **Fix:** It keeps a copy of the previous credential, registers with that, and deletes it afterwards. If the cluster does not answer, the copy stays.
- **Test:** `TestOperatorWhoWasOnceRevokedRenewsTheOwnCredential`. It fails without the fix.
- **Cost:** None.
