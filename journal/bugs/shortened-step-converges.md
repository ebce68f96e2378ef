# A fit without privacy has converged while its steps are still shortened

- **Status:** fixed, with the exceptions below
- **Found by:** An independent tester, a model. It was a regression of the fix for changing contributors.
- **Symptom:** A lognormal value with the range 0 to 100 had the slope -0.210 ± 0.068, where statsmodels has -0.349 ± 0.138.
- **Cause:** Steps were measured in scales assumed from the range, and shortened. `hasStalled` took the slowly falling decrement for changing contributors.
- **Fix:** `coefficients/2` adds unweighted moments of each input. Their checksum shows whether the records are the same, and then only the exact rule applies.
  They also give each number its measured center and scale from the second round, and each coefficient a leverage, by which its step is measured.
  With other records, no coefficient may have a long step unless it diverges. A shortened step stores no decrement.
- **Test:** `TestFitOfASkewedOrBadlyScaledColumnIsExact`.
- **Measured:** `study simulate` on 896 tables whose seeds were not used for tuning: rare, skewed, narrow and Pareto columns, outliers, and scales from 1e-8 to 1e7.
  A fit is wrong if it has converged, and is 0.01 standard errors from statsmodels, has a standard error 10% off, or reports a false separation.

  | Tables | Result | Before | After |
  | --- | --- | --- | --- |
  | 760 with a finite estimate | wrong | 141 | 2 |
  | | not converged in 12 rounds | 168 | 7 |
  | | the same, with a dropout of 2 to 30% | 162 | 52 |
  | 136 separated | converged with a finite interval | 10 | 0 |
  | | the same, with dropout | 23 | 0 |

- **Cost:** Three more values for each input. A constant column costs a linear fit a second round.
- **Failed attempts:** Shortening in standard deviations let a rare 0/1 number overshoot and never return.
- **Remains:** Both wrong fits had one outlier of 30 or more standard deviations. One reported a false separation, as did three of 755 tables in an earlier sample, of which one had a single event instead.
  A record that approaches saturation divides the decrement by e, as separation does (`TestKnownBugOutlierIsNotSeparation`).
  In the other, a standard error was 12% too small, because it is that of the last step's start.
  With `--max-records` there are no moments, so only the rules for shortened and long steps apply.
