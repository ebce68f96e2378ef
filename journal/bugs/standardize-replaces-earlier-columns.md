# A second `--standardize` discards the columns of the first

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** `age` silently returned to the middle of its range.
- **Cause:** a model holds one persistent result.
- **Fix:** the command refuses a standardization that omits a standardized column, and names it.
- **Test:** `TestStudyWithoutASampleRunsFromStatisticsToEvaluation`. The case failed without the fix.
  The test fails without the refusal.
- **Cost:** none.
