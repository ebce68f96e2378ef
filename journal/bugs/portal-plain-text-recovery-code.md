# The portal stores an unconfirmed recovery code as plain text

- **Status:** fixed
- **Found by:** a model that reviewed the documented limits.
- **Symptom:** Until the patient confirmed it, the IndexedDB record had the text of the code.
- **Cause:** The code must survive a reload, and was stored as it is shown.
- **Fix:** It is encrypted with a non-extractable AES-GCM key, so the browser protects it as it does the signing key. That is no protection from someone who can use the browser, and who could create another code anyway. Keeping it only in memory was rejected: each reload would use up one of the 32 codes.
- **Test:** `TestRecoveryCodesOfVersion2AreKeptAndEncrypted`, which fails without the fix.
- **Cost:** A tab of release 1f132b5 does not show the code.
