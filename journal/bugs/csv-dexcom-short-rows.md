# A glucose monitor's export is refused for short rows

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** rows that the study does not read made the file unusable.
- **Cause:** every row's length was checked before the criteria.
- **Fix:** a short row is an error only if no criterion excludes it.
- **Test:** `TestShortRowIsAnErrorUnlessACriterionExcludesIt`. The case failed at 1f132b5.
  The test fails if the length is checked before the criteria.
- **Cost:** none.
