# After a pause of the ledger, a round was aborted although the aggregators held enough updates

- **Status:** fixed
- **Found by:** a tester, a model, with the case of this name, at 1716145b.
- **Symptom:** After a pause of the replicas across a round's deadline, the round was aborted, or lacked a share.
- **With mirrors:** The case passed in its one run before this fix, because a late round waited 2 s for a known loss. The cause remained.
- **Cause:** The leader's ages of the aggregators include its own outage. The first aggregator to return found all others not ready. It gave them 100 ms in a collection, took their studies, and could accept alone.
- **Fix:** The view counts a gap in its own heartbeat replies as only 250 ms of another aggregator's silence. This is in the aggregator and not in the leader, so it also covers the aggregator's own pause, a partition, and leaders of earlier releases.
- **Cost:** An aggregator that fails during such a gap is detected up to 750 ms after its end.
- **Test:** `TestStallIsNotAnotherAggregatorsSilence`. `TestKnownBugLedgerOutageBeyondThePublicationDeadlineAbortsTheRound` shows what remains.
