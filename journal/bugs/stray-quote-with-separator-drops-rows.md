# Two stray quotes still remove rows if the first note has a comma

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** 2 of 4 records were read.
- **Cause:** the enclosed lines had to have exactly the width of a row.
- **Fix:** they may be wider.
- **Test:** `TestErrorsNameLineAndCause`, which fails without the fix.
- **Cost:** none.
