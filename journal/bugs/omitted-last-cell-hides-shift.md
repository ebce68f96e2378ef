# If the rows omit the last cell of the header, an unquoted comma still uploads an unsigned column

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** only the header ended with a separator, every row had `Hue, ward 2` unquoted, and `viral_load` was uploaded.
- **Cause:** values in an unnamed last column were accepted.
- **Fix:** a last column without a name that every row fills is refused. If every row both lacks a cell and has an unquoted separator, and that column is named or stays empty, the text is a valid table with other contents, and no reader can tell.
- **Test:** `TestErrorsNameLineAndCause`, which fails without the fix.
- **Cost:** none.
