# An aggregator with an unreachable peer port lost a third of every cohort

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With a minimum of 240 of 300, every round was aborted.
- **Cause:** Nothing carried a failed collection to the next round.
- **Fix:** Heartbeats report the peers that an aggregator cannot call. One that is cut off from a study's coordinator refuses check-ins and uploads with `unavailable`, and no appointment names it. Refusing only quota would not suffice, because a ticket is valid everywhere.
- **Test:** `TestRoundsPublishWithAnyLinksBetweenAggregatorsCut` tries all 63 sets of one-way cuts among three aggregators. 43 fail without the fix.
- **Cost:** The field `AggregatorPresence.unreachable_peers`. Updates accepted in the up to 6 s before detection are still lost.
