# A redirect disclosed which mandates a round had selected

- **Status:** fixed
- **Found by:** An independent tester, a model, by reading. It was reproduced on an aggregator in a unit test, and not on real processes.
- **Symptom:** Any key could name any mandate index in a check-in. In a full round, a saturated aggregator answered with a redirect if it had selected that mandate, and with `not_covered` otherwise. That breaks P8, and also shows when a cohort is full.
- **Cause:** `redirectSession` looked up the mandate's selection before anything had checked that the mandate names the device.
- **Fix:** Only a check-in that passes `checkEligibility` is redirected.
- **Test:** `TestRedirectDoesNotDiscloseTheSelectionOfAnotherMandate` fails without the fix.
- **Cost:** One more lookup in the view for each due check-in that allows a redirect, not measured. A saturated aggregator itself refuses devices without coverage.
