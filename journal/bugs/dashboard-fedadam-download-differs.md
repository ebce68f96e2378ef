# The dashboard's FedAdam download differs from `model get`

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** the two files of one version differed.
- **Cause:** the dashboard served the stored model without exporting it.
- **Fix:** both use `train.ExportModel`.
- **Test:** `TestDashboardWithholdsCountsAndDownloadsTheFileOfModelGet`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
