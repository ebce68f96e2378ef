# After a complete restore, a revocation leaves the exported Consent active

- **Status:** fixed. [A later fix](fhir-ids-change-after-restore.md), for an incomplete log, takes the `id` from the grant
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** The mandate continued, and the patient then revoked it. An importer that updates by `id` had two Consents, and the first was still `active`.
- **Cause:** The `id` and the identifier systems had the current cluster's ID.
- **Fix:** They have the ID of the earliest cluster from which only complete restores lead to this one. No release has made a complete restore, so no exported ID changes.
- **Rejected:** The exchange ID. After an incomplete log, another patient's grant can have a lost grant's position, and would replace its Consent.
- **Test:** `TestRevocationAfterACompleteRestoreDeactivatesTheExportedConsent` failed without the fix. `TestNamespaceChangesOnlyWithAnIncompleteRestore` covers repeated restores.
- **Cost:** None.
