# Valid tables that 1f132b5 reads are now refused as totals or as another header

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** the category `Subtotal`, a row with two column names as values, and a title that names columns were refused. This was never released.
- **Cause:** the first fixes of the totals and header bugs were too broad.
- **Fix:** `Subtotal` may be a value. A row with a missing value is no header. A first attempt compared only excluded rows with the header, which caused [reordered-header-makes-device-eligible](reordered-header-makes-device-eligible.md). An earlier header needs a value below a shared name.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`, which fails without the fix.
- **Cost:** none.
