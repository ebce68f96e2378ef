# The end time of an aborted round shows whether any signer is eligible

- **Status:** fixed with several aggregators
- **Found by:** An independent tester, a model.
- **Symptom:** With 100 ms between the aggregators, aborted rounds ended about 205 ms after their close if the only patient was eligible, and about one round trip sooner otherwise. Aborted rounds cost no budget.
- **Cause:** `collection.collectShares` makes a second pass, for sums, only if some aggregator has an update, even below `min_contributors`. `Round.end_time_ms` is public.
- **Fix:** A private round whose bitmaps show too few contributors is aborted after that first pass, as one without updates is. It requests neither sums nor a hold.
- **Rejected:** A second pass in every round, whose duration would still grow with the size of the sums. A fixed delay before an abort would delay the next round.
- **Test:** `TestAbortOfAPrivateRoundTakesOnePassAtAnyCount`.
- **Remains, by the code:** A lone aggregator computes its sum in its only pass, which takes longer with an update of a large model. Adopting a failed aggregator's updates takes a second pass.
- **Expected failure:** `TestKnownBugLoneAggregatorComputesTheSumOfAPrivateRoundBelowItsThreshold` shows that request. The difference in time was not measured.
