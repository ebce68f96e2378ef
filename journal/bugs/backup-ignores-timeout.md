# `backup` failed after about 9 s without a majority, whatever its `--timeout`

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A backup with `--timeout 10m` failed during an outage of 25 s.
- **Cause:** Its calls had a limit of 30 attempts beside the timeout.
- **Fix:** Only the timeout ends a call that any replica can answer, also in `backup repair` and `backup accept-loss`. Calls to one named replica keep their limit.
- **Test:** `TestBackupRetriesUntilItsTimeout`, and the case.
- **Cost:** The backup of a cluster that is down waits for up to the default of 24 hours, and holds the directory's lock.
