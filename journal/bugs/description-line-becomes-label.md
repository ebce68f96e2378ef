# A line of a description replaces a criterion's column name

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** With the line "age: in whole years", the terms said "in whole years of at least 40".
- **Cause:** Any line that began with the column counted as its label.
- **Fix:** Only a last paragraph that consists of such lines does, which is how `column_labels` are stored.
- **Test:** `TestLineOfDescriptionIsNoColumnLabel`, which fails without the fix.
- **Cost:** None.
