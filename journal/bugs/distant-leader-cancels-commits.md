# A distant leader makes aggregators cancel their own ledger calls

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** during revocations, with only the leader at a round trip of 400 to 440 ms, a study with rounds of 5 s had no version for up to 16.5 s. Without revocations, every round published.
- **Cause:** from the code and the logs: a hedged heartbeat passes the leader's, so `recordAttempt` starts a new session, which cancels the calls in progress.
- **Fix:** a passed heartbeat stays open until its silence timeout, which follows that replica's measured heartbeats. Calls end only if it then fails, or if the faster reply names a new leader.
  A change of replica moves only the stream and new calls. The leader also [leaves a distant site](../decisions/leader-placement.md).
- **Test:** `TestFasterHeartbeatCancelsNoCallAtADistantLeader` was the expected failure. `TestCallsAtAPausedLeaderEndSoonWithinOneSite` bounds the cost.
- **Cost:** calls at a replica that is cut off but still leads end after 400 ms, in place of 300 ms, or after 1.9 s if no heartbeat has measured it yet.
