# Devices of two builds answer `coefficients/1` with different formulas

- **Status:** fixed
- **Found by:** An independent tester, a model, by reading.
- **Symptom:** An earlier device answered a private linear fit with clamped residuals, which the report read as clamped outcomes. No release has that kind.
- **Cause:** The formula changed, but neither the kind nor the length of the vector did.
- **Fix:** The kind is `coefficients/2`, which earlier devices skip. Present devices skip `coefficients/1`. Its stored results are read with the formula of clamped residuals.
- **Test:** `TestRegressionVersion1IsReadableButNotAnswered`.
- **Cost:** A private linear result from the few commits between the two changes is shown with too narrow a margin, so repeat it.
