# An upload to the bucket that needs over 2 minutes never completes

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** At 1.6 Mbit/s, a model of 32 MiB never reached the bucket, and neither did another study's later model of 300 KiB. No data is lost, but the disks fill.
- **Cause:** `transferTimeout` bounds the whole transfer, not a lack of progress. Its expiry ends the pass of `UploadModels`, and the next pass begins with the same model.
- **Fix:** The timeout restarts with each part of a request's or a response's body, by the mechanism of the calls between servers. That covers downloads, the log archive and backups too.
- **Test:** `TestTransferTimeoutEndsAStalledTransferButNotASlowOne`. The case passes.
- **Cost:** Uploads are still serial, so a small model waits for the end of a large one.
