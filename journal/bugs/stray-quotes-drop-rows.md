# Two stray quotes in an unread column remove the rows between them

- **Status:** fixed
- **Found by:** the independent tester who followed other testers' leads, a model.
- **Symptom:** 3 of 6 records were read.
- **Cause:** two ditto or inch marks are one valid multiline cell.
- **Fix:** a multiline cell is refused if its first line and a later one would each be a whole row without the quotes. An address with line breaks still reads.
- **Test:** `TestErrorsNameLineAndCause`, `TestVariantsEqualCleanFile`.
  The first fails without `enclosesRow`.
- **Cost:** none.
