# A second restore silently ignored the witness's export

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The operator repeated a restore with an export that had an acknowledged revocation. The command restored the first successor, whose archive was at the same location, and the mandate was not revoked.
- **Cause:** The latest cluster in the sources is selected, and an export of any other was skipped.
- **Fix:** The restore fails if such an export has records that the selected cluster did not keep, and names `--cluster-id`. A skipped export no longer counts as the witness's log.
- **Test:** `TestExportWithRecordsThatAnEarlierRestoreLeftOutIsAnError`, and the tester's script.
- **Cost:** One more scan of the records, if a source is a predecessor's export.
