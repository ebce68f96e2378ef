# After a complete restore, a grant that is in force gets a final rejection

- **Status:** fixed
- **Found by:** a tester, a model, from the code, and then on real processes.
- **Symptom:** The ledger commits a grant, and loses its disks before the receipt arrives. The client follows the successor, retries, and gets `INVALID_ARGUMENT`, which means that nothing changed. The mandate is active, and its linked devices train.
- **Cause:** The server compared the cluster ID before it looked for the write. That was right while every restore ended all mandates.
- **Fix:** An authentic write for another cluster ID gets its receipt if the log has it after the last incomplete restore. Any other keeps the rejection.
- **Test:** `TestSuccessorReturnsTheReceiptOfAGrantThatItsLogHas` failed without the fix.
- **Cost:** One row read per write that names another cluster.
