# Raising `max_contributions` at the same `epsilon` ends all coverage

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 35 to 40 raised the budget from 266313950 to 266313960, and all 30 mandates stopped covering.
- **Cause:** the budget was rounded to a multiple of the new `max_contributions`.
- **Fix:** an amendment keeps the signed budget if the new one differs only by rounding, and divides that into charges.
- **Test:** `TestMoreContributionsAtTheSameEpsilonKeepConsent`, which fails without the fix.
- **Cost:** none.
