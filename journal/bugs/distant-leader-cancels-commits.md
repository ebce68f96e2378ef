# A distant leader makes aggregators cancel their own ledger calls

- **Status:** open
- **Found by:** a tester, a model, on real processes.
- **Symptom:** during revocations, with only the leader at a round trip of 400 to 440 ms, a study with rounds of 5 s had no version for up to 16.5 s. Without revocations, every round published.
- **Cause:** from the code and the logs: a hedged heartbeat passes the leader's, so `recordAttempt` starts a new session, which cancels the calls in progress.
- **Fix:** none was attempted. The same cancellation ends the calls to a paused replica.
- **Test:** `TestKnownBugHeartbeatCancelsCallsAtADistantLeader` shows the cancellation, with simulated delays.
- **Cost:** none.
