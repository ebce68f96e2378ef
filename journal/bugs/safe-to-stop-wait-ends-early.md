# `safe-to-stop --wait` ended with `--timeout`

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Without a majority it exited after 33 s, and printed no JSON.
- **Cause:** Any error ended the loop.
- **Fix:** Each check has its own timeout, and a missing majority is one of the reasons.
- **Test:** `TestStatusAndSafeToStopOutlastTheTimeoutWithoutAMajority`.
  It fails if a missing majority ends the wait.
- **Cost:** None.
