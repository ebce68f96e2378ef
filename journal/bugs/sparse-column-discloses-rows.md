# A mostly empty column of `sample_data` discloses single rows

- **Status:** fixed. [The first fix](sample-data-leaks-to-devices.md) was incomplete.
- **Found by:** An independent tester, a model.
- **Symptom:** In a sample of 200 rows, the only two diagnoses became the categories in the terms. One value of 740,000 among 13 gave the scale 262,144.
- **Cause:** The exemption for small samples counted a column's nonempty cells, not the sample's rows. For up to 16 values, the rounding step is at least one deviation, so no value counted as dominant.
- **Fix:** The exemption counts rows. A value that raises the deviation more than fourfold is dominant at any count, and [the rule for a column without a scale](sparse-feature-gets-scale-1.md) applies.
- **Test:** `TestWordOfOneRowInASparseColumnNeedsCategories` and `TestColumnWhoseScaleDependsOnSingleRowsNeedsARange`.
- **Cost:** Such a column needs `categories` or `ranges`.
