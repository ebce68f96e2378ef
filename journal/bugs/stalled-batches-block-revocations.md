# Silent anonymous batches held all connections

- **Status:** fixed
- **Found by:** the independent tester of the area "auditor", a model.
- **Symptom:** Every attempt of a revocation timed out for 90 s.
- **Cause:** A body that waited for the request budget counted as being processed, without a timeout. A body above 250 bytes a second kept its memory. With the lanes' new budget the case passed, but both causes remained.
- **Fix:** An anonymous body that waits is evictable, waits at most 15 s at a time, and is one of at most 512. An incomplete one yields its memory after 1 s of contention. The first attempt counted a body's own wait for memory toward that second, and evicted a fast batch in 9 of 20 test runs. The second still let started bodies starve it, so the smallest need now goes first. Uploads just above the minimum rate could also hold every connection, so that rate now secures only half of the slots. Evicting a call spares a verified consent write on the same connection.
- **Test:** `TestSlowAnonymousBatchesYieldTheirMemory`, `TestEndingABlockedCallSparesAProtectedCallOnItsConnection`, and `TestAnonymousUploadsAboveTheMinimumRateDoNotKeepAllConnections`, which failed without its fix.
  The first fails if no lease expires, and the second if eviction closes a protected connection.
- **Cost:** While the budget is exhausted, a slow batch [may have to be resent](honest-batches-evict-each-other.md).
