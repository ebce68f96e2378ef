# Rows of totals count as records if half of the groups have one row

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** 6 records were read for 4. This was never released.
- **Cause:** the total of a group of one row counted as evidence that the label is a value.
- **Fix:** it counts for neither side.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`, which fails without the fix.
- **Cost:** none.
