# Valid tables that 1f132b5 reads are now refused as totals or as another header

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** the category `Subtotal`, a row with two column names as values, and a title that names columns were refused. This was never released.
- **Cause:** the first fixes of the totals and header bugs were too broad.
- **Fix:** `Subtotal` may be a value. Only rows that a criterion excludes are compared with the header, because the others are validated. An earlier header needs a value below a shared name.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`, which fails without the fix.
- **Cost:** none.
