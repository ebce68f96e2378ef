# A separated fit has converged, with a finite interval

- **Status:** fixed, with the exceptions below
- **Found by:** An independent tester, a model.
- **Symptom:** A category of 15 patients without an event had a log odds ratio of -8.4 ± 27, although no finite estimate exists.
- **Cause:** `hasConverged` measured the step only in standard errors, which diverge.
- **Fix:** A standardized step above 0.1 needs another round. If the small decrement then falls only by a constant factor, the fit is separated: the diverging coefficients get a dash, and a note says why.
  Changing contributors keep the decrement up. There, a coefficient is separated if a long step remains and its sandwich variance is below a fifth of the model's.
  With privacy, see [strong categories](strong-category-narrows-private-interval.md).
  A category that diverges together with its reference has no long step, so in a separated fit [a large variance with small residuals](finite-coefficient-gets-dash.md) gives a dash too.
  [Measured](shortened-step-converges.md) with dropout: 0 of 136 separated tables converged with a finite interval.
- **Test:** `TestSeparatedFitHasNoFiniteIntervalAtADropoutOf30Percent`, `TestCategoryThatDivergesWithItsReferenceHasNoEstimate`, `TestSeparatedCoefficientsHaveNoEstimate` and `TestSeparationIsFoundIfTheContributorsDifferBetweenRounds`.
- **Cost:** A fit with a wide standard error can take one more round.
- **Remains:** At a dropout of 30%, 1 of 1,500 fits stopped early with a finite interval, where 6 of 60 had. `TestKnownBugSeparatedFitRarelyStopsEarly` has that seed. A large table that is wholly separated stays "NOT converged", and that note names separation.
