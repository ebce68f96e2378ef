# A row named Total is read as a record if it has averages or follows an index

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** a mean of 11,333 steps, for 8,500.
- **Cause:** most numbers had to be sums, and a row number hid the label.
- **Fix:** one sum of at least 100 suffices, a row number in an unnamed column is skipped, and labels such as `Total (2 days)` count. Other footers, such as `(2 rows)` in a list of one column, are not recognized.
- **Test:** `TestErrorsNameLineAndCause`, which fails without the fix.
- **Cost:** none.
