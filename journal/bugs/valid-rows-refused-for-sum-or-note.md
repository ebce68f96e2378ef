# Valid tables are refused for an accidental sum, or for a note of two lines

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** a device stopped on a valid table. This was never released.
- **Cause:** one accidental sum marked the category `Total` as totals, and any digit made a line of a note a row.
- **Fix:** most rows with the label must be sums. An enclosed line needs a number where the row has one.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`, which fails without the fix.
- **Cost:** none.
