# An aggregator with a link too slow for a sum stopped its studies

- **Status:** fixed
- **Found by:** An independent tester, a model. A regression of the fix for `collect-timeout-drops-large-shares`.
- **Symptom:** With 800 kbit/s to the coordinator or from one peer, and a 4 MB model, every round of 8 s was aborted after 33 s.
- **Cause:** A sum that made progress failed too late for a resignation. Probes passed, so nothing carried the failure to the next round.
- **Fix:** Heartbeats report the peers whose sums missed the deadline, or failed in two rounds in a row. They send that coordinator's devices elsewhere, and a coordinator that reports most aggregators loses its studies. `unreachable_peers` would not do: it counts against both ends, so each coordinator in turn would lose a round to one slow peer.
- **Test:** `TestRoundsAvoidLinksThatAreTooSlowForASum` and `TestRoundsAvoidAPeerWhoseSumsStallRepeatedly`, which fail without the fix, and `TestSlowPeerIsRetriedWithBackoff`.
- **Cost:** The field `AggregatorPresence.slow_peers`. Only a round can test the link, so a lasting fault costs one round after each backoff, which doubles from 4 to 128 times the failed round's length. A repaired link stays unused until then. Sums that arrive just in time are not reported, and aggregators of earlier releases ignore reports.
