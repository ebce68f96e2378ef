# Waiting batches blocked a `Write` on their HTTP/2 connection

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model, from the code.
- **Symptom:** A `Write` was not received while batches on its connection waited for memory.
- **Cause:** Four unread bodies fill the connection's receive window.
- **Fix:** At most three batches of a connection wait.
- **Test:** `TestWaitingBatchesDoNotBlockAWriteOnTheirConnection` failed without the fix.
- **Cost:** While the budget is exhausted, a fourth gets `unavailable`.
