# A read that waits through a stall shows an expired mandate as active

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** All replicas were paused for 25 s. One of six audits that were requested 15 s after an expiry showed the mandate as active.
- **Cause:** `awaitCurrentTime` samples the ledger's time before its barrier. If the clock was unconfirmed then, it commits no newer time, although the barrier has confirmed the clock again.
- **Test:** None yet.
