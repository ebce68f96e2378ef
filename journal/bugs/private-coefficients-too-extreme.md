# Default private training overstates an odds ratio in a cohort of 150

- **Status:** fixed for linear classifiers
- **Found by:** An independent tester, a model.
- **Symptom:** Five studies gave 5.1 to 6.0 for a pooled odds ratio of 3.4. With the same noise and `learning_rate: 0.012`, the tester's control was within 25%.
- **Cause:** Below a cohort of about 330, `PrivatePlan.computeGradientBound` lowers the bound to save noise. Clipping then discounts the records that the model predicts badly.
- **Fix:** A linear classifier weights rows by their input norm in place of clipping, at every cohort size. Those weights do not depend on the label.
- **Test:** `TestPrivateDefaultsGiveThePooledOddsRatioOfASmallCohort`, which gives 3.7 for 3.4.
- **Cost:** With 60 patients, coefficients are now too small. An MLP is still clipped.

[An earlier measurement](../decisions/row-weighting.md) found that these weights tripled the excess loss with 100 patients. That did not repeat on the data below, and rare outcomes were not measured again.
Each cell is the mean of 16 offline studies with the default budget, 35 versions, a balanced outcome and independent normal features. It has the slope relative to the true one, and the excess log loss.

| Features | Patients | Clipping | Weights by input norm |
| --- | --- | --- | --- |
| 1 | 60 | 1.68, 0.052 | 0.80, 0.014 |
| 1 | 150 | 1.32, 0.018 | 1.00, 0.011 |
| 4 | 60 | 1.39, 0.099 | 0.65, 0.063 |
| 4 | 100 | 1.39, 0.054 | 0.87, 0.038 |
| 4 | 250 | 1.26, 0.027 | 1.08, 0.025 |
| 8 | 60 | 1.08, 0.179 | 0.47, 0.144 |
| 8 | 150 | 1.33, 0.105 | 0.93, 0.093 |
| 8 | 250 | 1.17, 0.063 | 1.00, 0.068 |
| 16 | 100 | 1.44, 0.241 | 0.91, 0.223 |
| 16 | 150 | 1.61, 0.227 | 1.19, 0.217 |
| 16 | 250 | 1.49, 0.167 | 1.32, 0.182 |
