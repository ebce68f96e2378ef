# `=` and `!=` compare a numeric column as codes

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** `pregnant != 1` selected `1.000000000000000000e+00`, and `hour != 0` selected `00`. This was never released.
- **Cause:** exact codes applied to every column.
- **Fix:** the format `%e` is a number everywhere. For a numeric column of a built-in model, new terms declare no codes, and have `6.0` for `= 6`. A label with a range is compared by value. Under terms that are already signed, `= 6` still does not select `06`.
- **Test:** `TestEqualityComparesANumberByValue`, `TestTermsCompareANumericColumnOfTheModelByValue`, and the shared vectors.
  Both tests fail if every column is compared as a code.
- **Cost:** patients read `smoker = 1.0`.
