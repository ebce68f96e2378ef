# A distant gateway is never ready, and a distant replica reads by its wrong clock

- **Status:** partly fixed
- **Found by:** An independent tester, a model.
- **Symptom:** At a round trip of 260 to 450 ms, a gateway's `/readyz` was always 503. A follower at 280 ms with a wrong clock showed expired mandates as active (-10 s), or misdated its access log by an hour (+1 h).
- **Cause:** Two samples whose uncertainties add up to more than 250 ms never agree, so a replica without a usable clock of its own confirms none. Health and reads took that for stopped ledger time.
- **Fix:** `EstimateLedgerTime` uses the median sample while the leader's probes report a confirmed clock. Status, expiry checks and the access log use it. A gateway's health no longer depends on a clock.
- **Test:** `TestDistantReplicasEstimateLedgerTimeWithWrongClocks`.
- **Cost:** The estimate errs by at most half a round trip. A gateway beyond 500 ms has no samples, and uses its own clock.
- **Rejected:** Relaxing the agreement, which would weaken the time of entries. Asking the leader in each read, which adds a round trip to those without a barrier. Refreshing the committed time by the estimate, which would delay every audit at a distant gateway by up to 0.5 s.
- **Expected failure:** `TestKnownBugDistantGatewayWithASlowClockReadsByALaggingTime`, at a round trip of 600 ms.
