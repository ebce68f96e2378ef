# Ledger time decreased when the clock majority was lost

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** The reported time went back by 20 s, and an expired mandate was active again.
- **Cause:** Without a confirmed clock, reads reported the time of the last entry.
- **Fix:** A replica keeps the time at which its confirmation ended. The leader stores that time in an entry, and the current time every 5 s while idle. Such an entry has no record, and all releases apply it alike.
- **Test:** `TestLedgerTimeDoesNotDecreaseWithoutClockMajority` failed without the fix. `TestWritesCommitAtUnchangedTimeWithoutClockMajority` required the time of the last record, which was this bug. It now requires the time at which the clock stopped, within 10 s of the fault.
- **Cost:** An idle cluster writes one entry every 5 s. Restarts needed [a later fix](ledger-time-decreases-across-replicas.md).
