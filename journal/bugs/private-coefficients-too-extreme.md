# Default private training overstates an odds ratio in a cohort of 150

- **Status:** fixed for linear classifiers with few features
- **Found by:** An independent tester, a model.
- **Symptom:** Five studies gave 5.1 to 6.0 for a pooled odds ratio of 3.4. With the same noise and `learning_rate: 0.012`, the tester's control was within 25%.
- **Cause:** Below a cohort of about 330, `PrivatePlan.computeGradientBound` lowers the bound to save noise. Clipping then discounts the records that the model predicts badly.
- **Fix:** A linear classifier weights rows by their input norm in place of clipping, at every cohort size. Those weights do not depend on the label.
  With up to five features, the server's rate is at least that of a cohort of 330. That minimum falls with more features.
- **Failed attempts:** At the small cohort's own rate, the unclipped model did not converge: with five features, 100 patients and a rare outcome, the test loss rose from 0.295 to 0.333.
  The minimum rate for any number of features doubled the excess loss with 16 features and 60 patients, to 0.61.
- **Test:** `TestPrivateDefaultsGiveThePooledOddsRatioOfASmallCohort`, which gives 3.8 for 3.4.
- **Cost:** More noise. In `study simulate` with five features and three outcomes, the AUC fell by 0.002 to 0.010 with 100 patients, and by 0.006 to 0.021 with 60. The loss changed by -0.030 to +0.011.
- **Remains:** With many features and few patients, coefficients are still off, as below. The pooled fit has a bias of its own there, which was not measured. An MLP is still clipped.
  `TestKnownBugPrivateCoefficientsOfManyFeaturesAreBiasedInASmallCohort` is the expected failure: with 60 patients, its slopes are 0.34 times the true ones for 8 features, and 0.48 times for 16.

Each cell is the mean of 16 offline studies with the default budget, 35 versions, a balanced outcome and independent normal features. It has the slope relative to the true one, and the excess log loss.

| Features | Patients | Clipping | Now |
| --- | --- | --- | --- |
| 1 | 60 | 1.68, 0.052 | 1.05, 0.018 |
| 1 | 150 | 1.32, 0.018 | 1.01, 0.013 |
| 4 | 60 | 1.39, 0.099 | 0.99, 0.109 |
| 4 | 100 | 1.39, 0.054 | 1.02, 0.058 |
| 4 | 250 | 1.26, 0.027 | 1.09, 0.028 |
| 8 | 60 | 1.08, 0.179 | 0.60, 0.195 |
| 8 | 150 | 1.33, 0.105 | 0.93, 0.093 |
| 8 | 250 | 1.17, 0.063 | 1.00, 0.068 |
| 16 | 60 | 1.04, 0.280 | 0.53, 0.255 |
| 16 | 100 | 1.44, 0.241 | 0.91, 0.223 |
| 16 | 150 | 1.61, 0.227 | 1.19, 0.217 |
| 16 | 250 | 1.49, 0.167 | 1.32, 0.182 |
