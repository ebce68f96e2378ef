# Default private training overstates an odds ratio in a cohort of 150

- **Status:** fixed for a binary linear classifier with a common outcome. Open for rare outcomes and correlated features in a small cohort, and for an MLP.
- **Found by:** An independent tester, a model.
- **Symptom:** Five studies gave 5.1 to 6.0 for a pooled odds ratio of 3.4. With the same noise and `learning_rate: 0.012`, the tester's control was within 25%.
- **Cause:** Below a cohort of about 330, `PrivatePlan.computeGradientBound` lowers the bound to save noise. Clipping then discounts the records that the model predicts badly.
- **Fix:** A linear classifier weights rows by their input norm in place of clipping, at every cohort size. Those weights do not depend on the label.
  With up to five features, the server's rate is at least that of a cohort of 330. That minimum falls with more features.
- **Failed attempts:** At the small cohort's own rate, the unclipped model did not converge: with five features, 100 patients and a rare outcome, the test loss rose from 0.295 to 0.333.
  The minimum rate for any number of features doubled the excess loss with 16 features and 60 patients, to 0.61.
- **Test:** `TestPrivateDefaultsGiveThePooledOddsRatioOfASmallCohort`, which gives 3.7 for 3.4.
- **Cost:** More noise. In `study simulate` with five features and three outcomes, the AUC fell by 0.002 to 0.010 with 100 patients, and by 0.006 to 0.021 with 60. The loss changed by -0.030 to +0.011.

## Many features

- **Cause:** The server's rate was too low to converge in a small cohort. In one of 500, it let the noise saturate the predictions, which inflates the slopes.
  The earlier measurements of 0.3 to 1.3 came from `offlineStudy`, which omitted the rate's decay. It now has it.
- **Fix:** Let `u` be the noise of a version's mean, times the number of inputs `k`, over the root of the version count. Above 0.05, `computeNoisyLevel` is at most `9 / sqrt(k)`, but at least `13 * sqrt(u / sqrt(k))`.
  Both gains are fitted to the rates at which a floating-point copy of the arithmetic gave ratios of 1.1 and 0.95.
  Devices then also divide each row's weight by its higher predicted probability. That does not depend on the label, and fills the clip norm. In the copy, it lowered the excess loss at equal slopes by about 30%.
- **Test:** `TestPrivateCoefficientsOfManyFeaturesAreUnbiasedInASmallCohort`, which gives 0.48 without the fix.
- **Cost:** Unbiased slopes keep their noise. Below about 8 patients per feature, the loss rises, and was already above that of a constant prediction, whose excess is about 0.14.

Each cell is the mean of 32 offline studies with the default budget, 35 versions, a balanced outcome and independent normal features.
It has the slope relative to the true one, the excess log loss, and the cosine between the trained and the true coefficients.

| Features | Patients | Before | Now |
| --- | --- | --- | --- |
| 5 | 60 | 0.80, 0.085, 0.79 | 1.00, 0.075, 0.86 |
| 5 | 150 | 0.97, 0.035, 0.93 | 1.06, 0.031, 0.94 |
| 8 | 60 | 0.50, 0.130, 0.60 | 0.94, 0.170, 0.69 |
| 8 | 100 | 0.67, 0.078, 0.77 | 1.02, 0.083, 0.84 |
| 8 | 150 | 0.86, 0.048, 0.87 | 1.10, 0.050, 0.90 |
| 8 | 250 | 0.99, 0.041, 0.91 | The same |
| 16 | 60 | 0.29, 0.176, 0.37 | 0.93, 0.445, 0.46 |
| 16 | 100 | 0.51, 0.152, 0.54 | 0.99, 0.214, 0.65 |
| 16 | 150 | 0.78, 0.118, 0.70 | 1.04, 0.111, 0.79 |
| 16 | 250 | 1.04, 0.080, 0.83 | 1.08, 0.062, 0.87 |
| 16 | 500 | 1.20, 0.039, 0.93 | The same |
| 32 | 60 | 0.22, 0.296, 0.20 | 0.84, 1.153, 0.24 |
| 32 | 150 | 0.65, 0.295, 0.44 | 1.04, 0.385, 0.52 |
| 32 | 500 | 1.19, 0.111, 0.81 | 1.04, 0.059, 0.87 |

## What remains

No rate suits all data, because the speed of convergence depends on the outcome's frequency and the features' correlation, which the plan does not know.

- With an intercept of -3.5, 8 features and 250 patients, the slopes are 0.5 times the true ones. `TestKnownBugPrivateCoefficientsOfARareOutcomeAreTooSmallInASmallCohort` is the expected failure.
- With a correlation of 0.3 between all features, the fix made the slopes more extreme in the smallest cohorts. In the copy, with gains 2 to 6% higher, 8 features and 60 patients gave 1.3 instead of 0.9,
  16 features 1.75 instead of 0.8, and 32 features 2.7 instead of 1.0. The pooled fit has a bias of its own there, which was not measured.
- More than two classes and survival models keep the earlier rate, and an MLP is still clipped.
