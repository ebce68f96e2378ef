# The codes `01882` and `1882` are counted as one

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** the counts were 8, 0, 4 and 0, for 2, 6, 1 and 3.
- **Cause:** categories were compared as numbers.
- **Fix:** `cells.FindValue` and its Python equivalent compare codes exactly.
- **Test:** `TestCodesAreComparedExactly` and `test_statistics_count_codes_exactly`. The case failed at 1f132b5.
  Both tests fail if categories are compared as numbers.
- **Cost:** none.
