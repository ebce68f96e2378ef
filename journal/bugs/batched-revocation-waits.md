# A revocation in a batch waited behind other batches

- **Status:** fixed
- **Found by:** a review of the code by a model.
- **Symptom:** With all slots for batches in use, a batch of two revocations was not proposed. It then also waited up to 2 s for lagging replicas, even for a minority with a slow log.
- **Cause:** Backpressure applied to whole batches.
- **Fix:** A batch with a revocation that ends a mandate waits at most 50 ms. The first attempt proposed only those revocations early, which broke the order of a batch. A minority that waits for its log causes no backpressure.
- **Test:** `TestRevocationInABatchDoesNotWaitForOtherBatches` failed without the fix.
- **Cost:** Such batches give lagging followers almost no backpressure. At the leader, a batch of mostly other writes still has the priority of bulk writes.
