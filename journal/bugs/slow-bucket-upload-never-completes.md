# An upload to the bucket that needs over 2 minutes never completes

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** At 1.6 Mbit/s, a model of 32 MiB never reached the bucket, and neither did another study's later model of 300 KiB. No data is lost, but the disks fill.
- **Cause:** `transferTimeout` bounds the whole transfer, not a lack of progress. Its expiry ends the pass of `UploadModels`, and the next pass begins with the same model.
- **Test:** None yet.
