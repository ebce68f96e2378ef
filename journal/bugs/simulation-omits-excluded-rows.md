# `study simulate` does not count the rows that a criterion excludes

- **Status:** fixed, and never released
- **Found by:** an independent tester, which was a model.
- **Symptom:** A row with `Never` for the declared `never`, or a row of units, meets no criterion. It changed the model, and no output mentioned it.
- **Cause:** The loader counted unlabeled rows and missing values, but the filter before it counted nothing.
- **Fix:** The filter counts the excluded rows, and those with a missing, undeclared or implausible cell. `study simulate` and `fleet` print both with a line number, and a trial's JSON has them under `rows`.
- **Test:** `TestSimulateCountsTheRowsThatCriteriaExclude`.
