# The end time of an aborted round shows whether any signer is eligible

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With 100 ms between the aggregators, aborted rounds ended about 205 ms after their close if the only patient was eligible, and about one round trip sooner otherwise. Aborted rounds cost no budget.
- **Cause:** `collection.collectShares` makes a second pass, for sums, only if some aggregator has an update, even below `min_contributors`. `Round.end_time_ms` is public.
- **Test:** None yet.
