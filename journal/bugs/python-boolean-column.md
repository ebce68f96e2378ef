# Python counts `True` and `False` as missing

- **Status:** fixed
- **Found by:** an earlier review of public bug reports, by a model.
- **Symptom:** all of `True`, `False` and `numpy.True_` counted as missing in a numeric statistic.
- **Cause:** `parse_number` parsed their text.
- **Fix:** they are 1 and 0, except among categories that list `true` or `false`.
- **Test:** `test_boolean_is_a_number_or_its_own_category`.
  It fails if `parse_number` parses their text.
- **Cost:** none.
