# A Go device uploads after another process has stored a revocation, and sends the revocation 15 s later

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** a retried upload was published, and the revocation followed 16 to 18 s after the reconnection.
- **Cause:** a retry did not look for revocations of other processes.
- **Fix:** see [go-participant-misses-stored-revocation](go-participant-misses-stored-revocation.md).
- **Test:** `TestUploadIsNotRetriedAfterAnotherProcessRevokes`. Another tester, a model, found it as strict as the reproduction.
- **Cost:** none.
