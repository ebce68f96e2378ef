# In a private study, a wrong shape of the right size uploads nothing

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A `fit` that returned a scalar for the shape `(1,)` on certain records was in 0 of 4 versions. The exact contributor count showed that.
- **Cause:** `compute_delta` raises `TrainingCodeError` if the sizes are equal, and the library sends no zeros for that class. But the records can decide which branch of `fit` runs.
- **Fix:** [Counts are withheld](count-discloses-absent-records.md), and any wrong shape from `fit` is an `InvalidDataError`, for which the library sends zeros.
- **Test:** `test_failure_that_records_can_cause_gives_zeros`.
- **Cost:** Code that always returns a transposed array spends budget on zeros, as other defects of `fit` do. `_match_shapes` still uploads nothing, which only the withheld counts cover.
