# The phone library drops records whose ordered cell has a unit

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** 2 of 5 records were counted, without an error.
- **Cause:** its own filter had no error result.
- **Fix:** it shares `EvaluateCriterion` with files, and leaves the selection for a built-in model to that model's reader.
- **Test:** `TestCriterionCellWithAUnitIsAnErrorUnlessAnotherCriterionExcludesIt`.
  It fails if the filter drops the error.
- **Cost:** none.
