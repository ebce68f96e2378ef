# Python compared a float32 by its float64 expansion

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** `hba1c < 5.7` selected the float32 5.7, and statistics put it in the bin below 5.7.
- **Cause:** pandas widens the cell when it iterates, and in `apply(axis=1)`.
- **Fix:** `read_column` restores the column's data type, and `Terms.select_records` uses it. `meets_criteria` refuses a widened cell whose two readings disagree. Phones have `Records.AddFloat`.
- **Test:** `test_declarations.py`, and `TestFloatKeepsItsDecimalValue`.
- **Cost:** The recipe with `apply` raises an error at such a boundary.
