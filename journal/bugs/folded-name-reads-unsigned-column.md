# A device without the signed column `T` uploads the unsigned column `t`

- **Status:** fixed
- **Found by:** the independent tester who followed other testers' leads, a model.
- **Symptom:** the published mean of `T` was 920, that of `t`.
- **Cause:** each file fell back to another letter case without knowing that the sample has both columns.
- **Fix:** the model lists the names that the sample distinguishes only by case or spacing, as `exact_columns`, and those get no fallback. A model of an earlier release lacks that list, and its sample is not stored, so it keeps the fallback. The decision whether to check in uses no model, and so keeps it too; the round then reads no row.
- **Test:** `TestNoValueOfAnUnsignedColumnIsLoaded`, a property over 3,000 generated and malformed tables, and `TestAnotherLetterCaseMatchesUnlessTheSampleHasBoth`.
  Both fail if the reader ignores `exact_columns`.
- **Cost:** one optional key in `fedfence.spec`.
