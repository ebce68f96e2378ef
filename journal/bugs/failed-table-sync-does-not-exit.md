# A failed fsync of the ledger's state does not exit the process

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Every fsync of a follower's tables failed. It kept running through 645 failures in 20 s, and `status` exited with 0. No acknowledged write was lost.
- **Cause:** The store stops only for corruption and failed reads. Pebble's background errors have no listener, and `flushLedger` only logs.
- **Test:** `TestKnownBugFailedTableSyncsDoNotStopTheStore` shows it.
