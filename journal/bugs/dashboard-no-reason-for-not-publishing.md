# The dashboard gives no reason for not publishing

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** it was silent with all devices offline, after a restore, and below the disk reserve.
- **Cause:** these conditions had no diagnostic.
- **Fix:** each has one. That of the disk reserve is tested without a browser, in `test/acceptance/full_disk_linux_test.go`.
- **Test:** `TestDashboardSaysThatRestoreSuspendedMandates` and `TestDashboardWithholdsCountsAndDownloadsTheFileOfModelGet`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
