# Numeric `missing_values` are compared as text, without the file's number format

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** `999.90` and `-9,999` were values despite their codes, and `99,000` was the code 99.
- **Cause:** codes were compared as text, after removing zero decimals whatever the separator.
- **Fix:** in a column of measurements, `csvfile.MissingCodes` compares numbers in the file's format, for features, labels and criteria. Among categories and subjects, `1,000` is no longer 1 by default.
- **Test:** `TestCodesOfAMeasurementAreComparedAsNumbers`, `TestCategoryWithAThousandsSeparatorIsNotAnotherCategory`, and the shared cell vectors.
  The first fails if codes are compared as text, and the second without the check of an ambiguous category.
- **Cost:** none.
