# A separated fit has converged, with a finite interval

- **Status:** fixed, if the contributors are constant
- **Found by:** An independent tester, a model.
- **Symptom:** A category of 15 patients without an event had a log odds ratio of -8.4 ± 27, although no finite estimate exists.
- **Cause:** `hasConverged` measured the step only in standard errors, which diverge.
- **Fix:** A standardized step above 0.1 needs another round. If the small decrement then falls only by a constant factor, the fit is separated: the diverging coefficients get a dash, and a note says why.
- **Test:** `TestSeparatedCoefficientsHaveNoEstimate`.
- **Cost:** A fit with a wide standard error can take one more round.
- **Remains:** With changing contributors, the fit can stop before it shows separation, with a very wide interval. A large table that is wholly separated stays "NOT converged".
