# No round ended after a majority of clocks had been ahead

- **Status:** fixed
- **Found by:** the independent tester of the area "leads", a model.
- **Symptom:** A round of 1 s was open after 45 s, and `status` showed nothing.
- **Cause:** Ledger time was the maximum of the stored time and the clock, so it stopped for the whole offset.
- **Fix:** Ledger time that is ahead advances at 90% of the clocks' rate. `status` and `fedfence_replica_time_ahead_seconds` show the offset.
- **Test:** `TestLedgerTimeThatIsAheadAdvancesAndConverges` failed without the fix.
- **Cost:** The clocks need ten times the offset to catch up. Until then mandates expire early, and rounds take 11% longer.
