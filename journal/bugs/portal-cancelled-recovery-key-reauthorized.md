# The portal authorizes a cancelled recovery code's key again

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** After a key replacement in a tab of release 116244a, the page authorized the cancelled key in the new generation.
- **Cause:** That tab resets only the properties that it knows, and `recoveryKeys` named no patient or generation.
- **Fix:** The keys and the unconfirmed code are now part of `identity`, which every release replaces as a whole. Those that 1f132b5 stored are moved there only if an audit, or the code itself, shows that they belong to this generation. The other later properties are reset when the record's owner changes.
- **Test:** `TestCancelledRecoveryCodeIsNeverAuthorizedAgain`, which fails without the fix, and `TestRecoveryCodesOfVersion2AreKeptAndEncrypted`.
- **Cost:** The record gains `ownerId`, `identity.recoveryKeys` and `identity.unconfirmedCode`.
