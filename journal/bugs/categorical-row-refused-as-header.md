# A valid row of categories is refused as another header

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** a device stopped at `F,yes,yes,diabetes,stroke`. This was never released.
- **Cause:** two column names among the values sufficed for a header.
- **Fix:** more than half of the row's cells must be names.
- **Test:** `TestRowOfCategoriesMayHaveColumnNamesAsValues`, which fails without the fix.
- **Cost:** none.
