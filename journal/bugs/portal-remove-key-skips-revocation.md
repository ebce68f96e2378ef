# "Remove my key" deletes the key without a revocation

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** The dialog offered no revocation, deleted the key, and left a mandate active.
- **Cause:** The offer depended on the stored audit at the time that the dialog opened. In a browser that was added with a recovery code, it was unchecked.
- **Fix:** The offer is always there, and checked. "Revoke all" is also offered whenever the audit may be out of date.
- **Test:** `TestKeyRemovalRevokesMandateThatTheStoredAuditLacks`, which fails without the fix, and `TestPatientRemovesKeyAndKeepsConsent`.
- **Cost:** A removal needs the ledger, and adds a revocation, unless the patient clears the checkbox.
