# A rejected rollback commits when its request arrives again

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a request that got `not_found` became version 4.
- **Cause:** the service rejected it before the proposal, so nothing stored the rejection.
- **Fix:** from cluster version 3, the replica proposes it with the hash of an empty model. The ledger stores that rejection, and applies it to the request's later attempts. A missing model is handled alike.
- **Test:** `TestRollbackToAnUnpublishedVersionStaysRejected`, which fails without the fix.
- **Cost:** one log entry for each such rejection.
