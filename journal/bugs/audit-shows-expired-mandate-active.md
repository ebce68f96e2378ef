# With slow disks, an audit shows an expired mandate as active

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With an fsync of 1 s on every replica, audits that began 1 s after an expiry showed the mandate as active and covering.
- **Cause:** `timeRefreshes.awaitCommit` gives up after 0.5 s without an error, and `GetAudit` then uses the committed time.
- **Fix:** `readMandates` compares the active mandates of an audit or a device's list with the estimated time. If one has expired, it commits that time, without holding a slot, and reads again. While ledger time is stopped, the committed time decides.
- **Test:** `TestReadIsRepeatedOnlyIfAnActiveMandateHasExpired` and `TestStoppedLedgerTimeBlocksNoReadAndHidesNoAccess`.
- **Cost:** Other reads only sample the clock once more.
- **Rejected:** Waiting for the time in every read, which would make slow disks delay all audits. Deciding by the estimate alone, after which another replica could show the mandate as active again. Answering `unavailable` while ledger time is stopped, which [blocked revocations](stopped-time-blocks-revocation.md).
