# Rows of totals count as records if half of the groups sum to 0 or 1

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** 7 records were read for 5. This was never released.
- **Cause:** a total of 0 or 1 counted as evidence that the label is a value.
- **Fix:** only a row that differs from the sums counts so.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`, which fails without the fix.
- **Cost:** none.
