# A tab-separated list with an empty header cell is read as one column

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** each whole row was an ID, so a repeated ID was accepted.
- **Cause:** the semicolon is tried first. It trims the header's tab, and gave as many names.
- **Fix:** a separator that splits a header of one name takes precedence.
- **Test:** `TestTabSeparatesAColumnWithoutAName`, which fails without the fix.
- **Cost:** none.
