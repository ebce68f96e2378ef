# Default private training overstates an odds ratio in a cohort of 150

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Five studies gave 5.1 to 6.0 for a pooled odds ratio of 3.4. With the same noise and `learning_rate: 0.012`, the tester's control was within 25%.
- **Cause:** Below a cohort of about 330, `PrivatePlan.computeGradientBound` lowers the bound to save noise. Clipping then discounts the records that the model predicts badly.
- **Test:** `TestKnownBugPrivateDefaultsOverstateTheOddsRatioOfASmallCohort`, an expected failure.
