# An undeclared -99 or -9999 in a data file is read as a measurement

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** -99 lowered the mean of `chol: [100, 500]` from 210 to 133.
- **Cause:** a code was refused only six scales below the mean.
- **Fix:** a negative code is refused below the declared range. Without a range, it is also refused if the file has no other negative value in that column.
- **Test:** `TestUndeclaredNegativeCodeIsRefusedUnlessTheColumnHasSuchValues`.
  It fails if a negative code is refused only six scales below the mean.
- **Cost:** none.
