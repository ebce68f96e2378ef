# A hazard fit gives a finite ratio for a category with only events in the first interval

- **Status:** fixed, with the exceptions below
- **Found by:** An independent tester, a model.
- **Symptom:** A log hazard ratio of 4.63 ± 1.69 had converged, where statsmodels diverges.
- **Cause:** The separation rules assumed steps of about 1. Toward only events, a step of the complementary log-log model is 1 over the cumulative hazard, which counted as short.
- **Fix:** A hazard fit's step is long above 0.02 instead of 0.1. `hasVanishingDecrement` now requires small residuals with changing contributors too.
- **Test:** `TestHazardOfACategoryWithOnlyEarlyEventsHasNoEstimate`.
- **Measured:** together with the fix for [needless dashes](finite-coefficient-gets-dash.md), in process from a start of 0, on 1,440 logistic and hazard tables whose seeds were not used for tuning. 1,044 have a diverging parameter.
  A converged fit is wrong if it shows a coefficient whose standardized standard error in statsmodels exceeds 30, or one that is 0.01 standard errors off (2 with dropout, and not checked with `--max-records`).

  | Condition | Wrong, before | after | Needless dash, before | after | Not converged, before | after |
  | --- | --- | --- | --- | --- | --- | --- |
  | Same contributors | 122 | 7 | 116 | 2 | 12 | 12 |
  | Dropout of 0.3% | 82 | 10 | 81 | 22 | 6 | 6 |
  | Dropout of 2% | 35 | 13 | 63 | 27 | 2 | 2 |
  | Dropout of 10% | 30 | 18 | 70 | 42 | 14 | 14 |
  | `--max-records 1` | 102 | 20 | 155 | 196 | 129 | 130 |

  Of the 7, five are intercepts beside a narrow column, whose standard error is 30 to 37 in this fit too. In one, statsmodels diverges in eight coefficients, and one is 0.017 standard errors off.
- **Cost:** A hazard fit without separation takes 0.07 more rounds. With `--max-records`, which has no sandwich variance, 9 of 207 such fits report a false separation, where none did.
- **Failed attempts:** The shorter step alone gave 5 of 288 finite hazard fits a false separation at a dropout of 0.3%.
- **Remains:** With dropout, a fit can stop before the residuals vanish: 12 of 100 for a category of 3 patients at a dropout of 20% (`TestKnownBugDropoutMisplacesDashesOfAHazardFit`).
