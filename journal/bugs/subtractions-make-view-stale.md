# Subtracting many large updates made the view stale for all studies

- **Status:** fixed
- **Found by:** a tester, a model, who read the code. It was then reproduced with `fedfence bench`.
- **Symptom:** 180 of 240 contributors to a model of 16 million parameters revoked just before the close, with most updates on disk. Devices got 482 `stale_view` refusals.
- **Cause:** the consent stream subtracted each update itself, and waited for the lock that a collection holds. A collection's timeout counted neither those subtractions nor a disk below 200 MB/s.
- **Fix:** the stream only queues the mandate, and a background task subtracts. A collection subtracts what remains only if it needs the whole sum, and releases the round's lock between updates.
  The coordinator counts a peer's subtractions as progress. The same workload then had no `stale_view` refusal, in one run. Both runs missed timing expectations on an overloaded machine.
- **Test:** `TestConsentStreamDoesNotWaitForASubtraction`, `TestQueuedSubtractionsDelayOnlyTheSum` and `TestCollectionWaitsWhileAPeerSubtractsUpdates`. A collection that timed out was seen only in the last of these.
  The first fails if the stream subtracts itself.
- **Cost:** a collection that takes over 250 ms polls its peer four times per second. The wait for the bitmaps of a stalled aggregator grows by 0.2 s per million parameters.
