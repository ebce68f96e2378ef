# A distant leader stopped ledger time and every study

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** with a round trip of 560 ms from the leader to two adjacent followers, no study published. Receipts had the time at which the fault began, and audits showed expired mandates as active.
- **Cause:** a round trip above 500 ms gives no clock sample, and nothing replaced a leader that could not confirm ledger time.
- **Fix:** probes report whether their sender confirms ledger time. A leader that has not for 2 s transfers to such a voter. If no voter does, the leader stays.
- **Test:** `TestDistantLeaderTransfersToAVoterThatConfirmsTheClock` fails without the fix. `TestLeaderStaysIfNoVoterConfirmsTheClock` has the opposite trigger.
- **Cost:** a new probe field, which earlier releases omit. A transfer that does not complete delays writes for 2 s in every 10 s.

Rounds still stop if no majority is within a round trip of 500 ms. A reply that took R shows a clock only to within R / 2, because either direction may have had the whole delay.
Right clocks and a clock that is more than 250 ms behind then produce the same messages, and accepting the latter would extend mandates.
