# A restore changes every FHIR Consent ID

- **Status:** open after an incomplete log, as `TestNamespaceChangesOnlyWithAnIncompleteRestore` shows. [A complete one keeps the IDs](complete-restore-changes-fhir-ids.md)
- **Found by:** a tester, a model, as a lead.
- **Symptom:** An importer that updates by `id` keeps the old cluster's Consents `active`.
- **Cause:** The `id` and all identifier systems contain the cluster ID, and a restore creates a new cluster. No document promises IDs that outlast a restore, and each Bundle has the right statuses.
- **Fix:** None. `docs/reference/auditing.md` now gives the ID format and the importer's step. Using the ID of the granting cluster would change IDs that releases have exported from restored clusters,
  and would not deactivate the grants that the restore lost. Exporting both IDs would give two Consents per mandate.
- **Test:** With one grant before a backup and one after it, the Bundle had `OLD-11` and `OLD-12`, both `active`. After the restore it had only `NEW-11`, `inactive`. 1f132b5 does the same.
- **Cost:** None.
- **Expected failure:** `TestKnownBugIncompleteRestoreChangesTheNamespaceOfConsentIDs`.
