# A Go participant misses a revocation that another process has stored

- **Status:** fixed
- **Found by:** a model, from the code, and an independent tester, a model, as `upload-retry-after-stored-revocation`.
- **Symptom:** The participant read fields, trained, and retried an upload after the revocation. It sent the revocation 15 s later.
- **Cause:** It reloaded the state only between turns and before the first upload attempt.
- **Fix:** It reloads before a turn, each field and each upload attempt, and every 500 ms. Both libraries send another process's revocation at once.
- **Test:** `TestRevocationByAnotherProcessStopsTheReadingOfFields`, `TestRevocationByAnotherProcessCancelsTheTrainer` and `TestUploadIsNotRetriedAfterAnotherProcessRevokes`, which fail without the fix. The last replaces the tester's case, whose set-up looks for a key that `FILE.mandates` no longer has.
- **Cost:** A session reads the state twice a second.
