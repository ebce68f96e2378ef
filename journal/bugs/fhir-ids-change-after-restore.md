# A restore changes every FHIR Consent ID

- **Status:** fixed for every grant that the log has. [An earlier fix](complete-restore-changes-fhir-ids.md) covered only a complete log
- **Found by:** a tester, a model, as a lead.
- **Symptom:** An importer that updates by `id` keeps the old cluster's Consents `active`. With one grant before a backup and one after it, the Bundle had `OLD-11` and `OLD-12`, both `active`. After the restore it had only `NEW-11`, `inactive`.
- **Cause:** The `id` and all identifier systems had the exporting cluster's ID, and a restore creates a new cluster.
- **Fix:** The `id` has the cluster ID that the grant signs, from its verified receipt, and the identifier systems follow from that ID. So `OLD-11` becomes inactive, and a new grant at a lost position replaces nobody's Consent.
  A tester, a model, also found that the first export from a stale cluster file gave new grants the old cluster's ID. The description is now taken after the reads.
- **Test:** `TestIncompleteRestoreDeactivatesTheExportedConsent`, with real processes and a stale cluster file.
- **Cost:** In a cluster that an earlier release restored, the restored grants return to their first IDs. Their copies under the second ID stay with the importer, and are inactive.
- **Remains:** No Bundle can deactivate `OLD-12`. Take one history that ends with the backup, and another with a further grant that the restore lost: both give the same restored ledger, and so the same Bundle.
  Only the importer knows that Consent, and [the manual](../../docs/reference/auditing.md#fhir-r4) has its step.
