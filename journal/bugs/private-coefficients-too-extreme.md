# Default private training overstates an odds ratio in a cohort of 150

- **Status:** fixed for a binary linear classifier with a common outcome. Open for rare outcomes and many features in a small cohort, and for an MLP.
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
- **Fix:** Let `u` be the noise of a version's mean, times the number of inputs `k`, over the root of the version count. Above 0.05, the signal level is at most `9 / sqrt(k)`.
  Devices then also divide each row's weight by its higher predicted probability. That does not depend on the label, and fills the clip norm. In the copy, it lowered the excess loss at equal slopes by about 30%.
- **Failed attempt:** A minimum level of `13 * sqrt(u / sqrt(k))` gave slopes near 1 for independent features in the smallest cohorts. But it inflated those of correlated features, and up to tripled the excess loss of both. It was removed.
- **Test:** `TestPrivateCoefficientsOfManyFeaturesAreUnbiasedInASmallCohort`.

Each cell is the mean of 30 runs of `study simulate` with the default budget and normal features, in settings and on seeds that did not guide the choice.
It has the slope relative to the true one, and the excess log loss. The intercept is 0 for independent features, and -0.7 for correlated ones.

| Correlation | Features | Patients | Before | With the minimum level | Now |
| --- | --- | --- | --- | --- | --- |
| 0 | 6 | 80 | 0.70, 0.079 | 0.90, 0.079 | 0.83, 0.071 |
| 0 | 12 | 80 | 0.48, 0.118 | 0.95, 0.209 | 0.59, 0.101 |
| 0 | 12 | 200 | 0.96, 0.066 | 1.07, 0.063 | 1.07, 0.063 |
| 0 | 24 | 100 | 0.52, 0.249 | 1.02, 0.501 | 0.64, 0.233 |
| 0 | 24 | 400 | 1.19, 0.107 | 1.06, 0.064 | 1.06, 0.064 |
| 0.5 | 6 | 80 | 1.02, 0.050 | 1.13, 0.060 | 1.08, 0.051 |
| 0.5 | 12 | 80 | 1.02, 0.067 | 1.44, 0.162 | 1.08, 0.064 |
| 0.5 | 12 | 200 | 1.05, 0.057 | 1.11, 0.054 | 1.11, 0.054 |
| 0.5 | 24 | 100 | 1.21, 0.154 | 1.86, 0.357 | 1.31, 0.148 |
| 0.5 | 24 | 400 | 1.30, 0.116 | 1.20, 0.058 | 1.20, 0.058 |

## What remains

No rate suits all data, because the speed of convergence depends on the outcome's frequency and the features' correlation, which the plan does not know.

- With an intercept of -3.5, 8 features and 250 patients, the slopes are 0.5 times the true ones. `TestKnownBugPrivateCoefficientsOfARareOutcomeAreTooSmallInASmallCohort` is the expected failure.
- Below about 10 patients per independent feature, the slopes are too small: 0.4 times the true ones for 16 features and 60 patients. `TestKnownBugPrivateCoefficientsOfManyIndependentFeaturesAreTooSmallInASmallCohort` is the expected failure.
- With 16 or more correlated features, they are up to 1.3 times the true ones. The pooled fit has a bias of its own there, which was not measured.
- More than two classes and survival models keep the earlier rate, and an MLP is still clipped.
