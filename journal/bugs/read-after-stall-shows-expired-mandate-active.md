# A read that waits through a stall shows an expired mandate as active

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** All replicas were paused for 25 s. One of six audits that were requested 15 s after an expiry showed the mandate as active.
- **Cause:** `awaitCurrentTime` samples the ledger's time before its barrier. If the clock was unconfirmed then, it commits no newer time, although the barrier has confirmed the clock again.
- **Fix:** `awaitCurrentTime` samples the clock again after its barrier. [The check of expiries](audit-shows-expired-mandate-active.md) covers a clock that is still unconfirmed then.
- **Test:** `TestFollowerWithoutAConfirmedEstimateShowsAnExpiry`, for an expiry at a replica whose clock is unconfirmed. The second sample has no test of its own.
- **Cost:** None while the clock is confirmed.
