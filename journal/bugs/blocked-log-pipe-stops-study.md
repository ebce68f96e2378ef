# One aggregator's blocked log stops its studies

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** The coordinator's standard error was a full pipe. Its study published nothing in 60 s, while `status` and `/readyz` reported it as ready.
- **Cause:** Logging is synchronous, and `abortRound` logs before it commits. Heartbeats continue, so no other aggregator takes over.
- **Test:** `TestKnownBugBlockedLogWriterBlocksTheEndOfARound` shows it.
