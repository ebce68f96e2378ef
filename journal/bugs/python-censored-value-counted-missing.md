# Statistics counted `≥22.3` as missing

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** 3 of 5 readings were missing, and the mean was 6.5 instead of 11.96.
- **Cause:** Every cell that was no number counted as missing, in Python and in Go's `ComputeValues`.
- **Fix:** Only a missing value does. Any other cell is an error, which in Python names its type.
- **Test:** `test_statistics_count_no_number_as_missing`, `test_column_without_numbers_is_refused_by_name` and `TestUnreadableNumberIsNotMissing`.
- **Cost:** A word such as `refused` must be declared under `missing_values`.
