# A failed fsync of the ledger's state does not exit the process

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Every fsync of a follower's tables failed. It kept running through 645 failures in 20 s, and `status` exited with 0. No acknowledged write was lost.
- **Cause:** The store stops only for corruption and failed reads. Pebble's background errors have no listener, and `flushLedger` only logs.
- **Fix:** An error of the operating system in a flush or a compaction stops the store, and the process exits without a quarantine. The exhaustion of space, descriptors or memory is still retried, because a compaction can lack space while consent writes fit.
- **Test:** `TestFailedTableSyncIsFatalUnlessTheDiskIsFull` failed without the fix. The case passes.
