# A row with one cell too many is read shifted, so a device sends an unsigned column

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** with `Hue, ward 2` unquoted and an empty last column, a device uploaded `viral_load` as `weight`.
- **Cause:** the width of a row ignored its trailing empty cells.
- **Fix:** a row may not have more cells than the header, empty ones included, and all complete rows have one width. A separator at the end of every row but not of the header is refused too: one patient's file can have the same unquoted clinic in each row.
- **Test:** `TestNoValueOfAnUnsignedColumnIsLoaded`, a property over 3,000 generated and malformed tables, and `TestErrorsNameLineAndCause`.
  Both fail if `checkWidth` ignores trailing empty cells.
- **Cost:** files whose rows end with a separator that the header lacks are now refused, with the line.
