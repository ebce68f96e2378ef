# Every device receives values of single rows of `sample_data`

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** In a private study, another patient's device received a diagnosis that one of 200 sample rows had, and a scale that gives that row's viral load within 7%.
- **Cause:** The model keeps categories that occur once. `Column.fitStandardization` rounds relative to the deviation, which one outlier determines.
- **Test:** `TestKnownBugModelHasTheValuesOfOneSampleRow`, an expected failure.
