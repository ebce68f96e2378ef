# `status` did not ask the running replicas

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Without a majority, all were shown as unreachable.
- **Cause:** The linearizable read used up `--timeout`, which cancelled the later calls.
- **Fix:** The single calls to each replica no longer share that context, in the `member` commands too.
- **Test:** `TestStatusAndSafeToStopOutlastTheTimeoutWithoutAMajority`. It fails without the fix.
- **Cost:** None.
