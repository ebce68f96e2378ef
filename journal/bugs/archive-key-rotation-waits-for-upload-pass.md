# Later objects were encrypted with a revoked auditor's key

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** The key in that backup decrypted a model from 5 s after the revocation.
- **Cause:** The key was checked once per upload pass.
- **Fix:** It is checked before each encryption.
- **Test:** `TestEachUploadMakesTheArchiveKeyCurrent`. It fails without the fix.
- **Cost:** None.
