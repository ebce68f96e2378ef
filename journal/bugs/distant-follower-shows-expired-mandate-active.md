# A follower beyond 500 ms showed expired mandates as active

- **Status:** fixed
- **Found by:** a tester, a model, after reads were made independent of [confirmed time](audit-shows-expired-mandate-active.md).
- **Symptom:** With correct clocks and running ledger time, 10 of 10 audits at a follower 560 ms from the others showed a mandate as active 1 s after its expiry.
- **Cause:** `awaitCommittedTime` took a replica without an estimate for stopped ledger time, and committed nothing.
- **Fix:** It always commits one entry, which the leader dates. That entry also commits while ledger time is stopped, so no read depends on a confirmed clock.
- **Test:** `TestFollowerWithoutAConfirmedEstimateShowsAnExpiry`. `TestStoppedLedgerTimeBlocksNoReadAndHidesNoAccess` covers stopped time.
- **Cost:** While ledger time is stopped, a read of a mandate that has expired by the replica's clock waits for one commit. Concurrent reads share it, at most 20 a second at each replica.
