# In a private study, a wrong shape of the right size uploads nothing

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A `fit` that returned a scalar for the shape `(1,)` on certain records was in 0 of 4 versions. The exact contributor count showed that.
- **Cause:** `compute_delta` raises `TrainingCodeError` if the sizes are equal, and the library sends no zeros for that class. But the records can decide which branch of `fit` runs.
- **Test:** `test_wrong_shape_of_the_right_size_gives_zeros`, an expected failure.
