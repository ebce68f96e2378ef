# After a ledger outage of over a minute, open rounds were aborted with "0 contributors"

- **Status:** fixed
- **Found by:** a tester, a model, who tried the [fix for shorter outages](ledger-outage-drops-accepted-updates.md) with rounds of 70 s and an outage of 63 s.
- **Symptom:** 22 of 36 rounds were aborted and 4 lacked a share, although no aggregator had failed. No loss was counted.
- **Cause:** The leader drops an aggregator after a minute. The view took the leader's whole tenure for the silence of each dropped one, and so forgot all of them, itself included.
- **Fix:** A stall counts as little toward forgetting an aggregator as toward its readiness.
- **Cost:** A failed aggregator stays in the view for longer, by the duration of the stalls.
- **Test:** `TestStallBeyondTheLeadersMemoryForgetsNoAggregator`.
