# Concurrent commands undid each other in the cluster directory

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `cluster.json` or a `node.json` kept a stolen key in 6 of 16 attempts.
- **Cause:** The files were read and replaced without a lock.
- **Fix:** `node revoke`, `node rotate-secret` and `init add` hold `cluster.json.lock`, and read the files under it.
- **Test:** `TestConcurrentCommandsKeepEachOthersChangesOfTheClusterDirectory`. It fails without the fix.
- **Cost:** None.
