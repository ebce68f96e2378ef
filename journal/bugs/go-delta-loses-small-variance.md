# A Go device cannot report a variance far below its parent's

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 0.01 became 0 or 0.0078.
- **Cause:** `Update.Delta` is a float32 difference. The phone library computed it too.
- **Fix:** `Update.Parameters` takes the trained values, and the library subtracts statistics in float64. The phone library and the example use it. A trainer that computes `Delta` itself has lost the value before the library gets it, so the library refuses a delta whose rounding can exceed both 0.1% of the result and 10⁻⁵.
- **Test:** `TestTrainedParametersKeepAVarianceFarBelowItsParent` has the values and the tolerance of the case, and replaces it. The case passes only if its trainer returns `Parameters`.
  The test fails if statistics are encoded from the float32 difference.
- **Cost:** none.
- **The case's set-up:** Its trainer returns a `Delta` that the library now refuses. A copy that returns `Parameters` passes. The tests above replace the case, as checked by another tester, a model.
