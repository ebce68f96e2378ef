# One diverging parameter hides coefficients that have a finite estimate

- **Status:** fixed, with the exceptions below
- **Found by:** An independent tester, a model. It was a regression of the fixes for [separation](separated-fit-converges.md).
- **Symptom:** In a hazard fit with an interval without events, a slope of 0.1475 ± 0.0267 got a dash. So did age and its square beside a separated column.
- **Cause:** Once anything diverged, either a large variance or small residuals gave a dash. Correlated columns have the first, and skewed ones the second.
- **Fix:** `isDiverging` requires the coefficient's own long step, or both of those.
- **Test:** `TestIntervalWithoutEventsLeavesFiniteHazardRatios` and `TestSeparatedColumnLeavesCorrelatedCoefficientsFinite`.
- **Measured:** Needless dashes fell from 116 to 2 of [1,440 tables](hazard-separation-has-finite-interval.md).
- **Cost:** With `--max-records`, they rose from 155 to 196.
- **Failed attempts:** Requiring both signs, without the long step, missed separated hazard ratios or kept needless dashes at each variance ratio from 0.05 to 0.5.
- **Remains:** With dropout, 2 to 3% of those tables have a needless dash (`TestKnownBugDropoutMisplacesDashesOfAHazardFit`).
  `--max-records` has no sandwich variance, so a large variance suffices there (`TestKnownBugRecordLimitGivesFiniteCoefficientsADash`).
