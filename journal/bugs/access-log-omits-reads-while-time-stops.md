# `access-log --from` omits reads that happen while ledger time is stopped

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** While no two clocks agreed, `access-log --from 20s` listed nothing directly after a registrar's read, and exited with 0. The entry's time was 40 s too early.
- **Cause:** `appendAccess` uses the ledger's time also if that is unconfirmed, and `--from` counts back from the local clock.
- **Fix:** While ledger time is stopped, an entry has the later of that and the node's clock, as has the time of the last backup. `--from` counts back from ledger time, and `--to` from the later of that and the local clock, so neither a stopped time nor a wrong workstation omits an entry.
- **Test:** `TestStoppedLedgerTimeBlocksNoReadAndHidesNoAccess`.
- **Cost:** One more call in `access-log`. While time is stopped, `--from` lists more than its period.
