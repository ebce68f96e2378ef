# A property test failed when its few histories spent no budget

- **Status:** fixed
- **Found by:** CI, in the run with the race detector.
- **Symptom:** `TestNoHistoryExceedsASignedBudget` failed with `no generated history exhausted a budget`.
- **Cause:** That run checks 5 histories. Of 200 single histories, 128 exhausted no budget, so about one run in nine had to fail.
- **Fix:** The test checks further batches until one history exhausts a budget, and fails after 40. Every history must still hold the property. `TestLedgerAgreesWithNaiveReplay` had the same form.
- **Test:** With `RAPID_CHECKS=1`, both pass 200 of 200 runs.
- **Cost:** None.
