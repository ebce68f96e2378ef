# A column of identifiers becomes a feature

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** 1,500 shuffled consecutive numbers, or 8-digit numbers with leading zeros, became a feature.
- **Cause:** the check saw only the first 1,001 values, and measured lengths after parsing.
- **Fix:** the extremes and the length come from every cell, as written.
- **Test:** `TestManyOrPaddedIdentifiersAreNoFeature`.
  It fails if only 1,001 cells count, and if lengths are measured after parsing.
- **Cost:** none.
