# A glucose monitor's export is refused for short rows

- **Status:** fixed
- **Found by:** an earlier review, by a model.
- **Symptom:** rows that the study does not read made the file unusable.
- **Cause:** every row's length was checked before the criteria.
- **Fix:** a short row is an error only if no criterion excludes it.
- **Test:** `TestShortRowIsAnErrorUnlessACriterionExcludesIt`. Not run without the fix; the case failed at 1f132b5.
- **Cost:** none.
