# `predict_table` ignored a NumPy mask and pandas indexes

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A masked cell was read as its hidden value, Series with the same labels in another order were paired by position, and a nullable integer went through float64. The file's `fedfence.prediction_steps` named neither the plausible ranges nor the risks.
- **Cause:** It converted each column with `np.asarray`, and not with the functions that a `Participant` uses.
- **Fix:** It uses `read_column` and `check_index_alignment`. The steps of a new model name `fedfence.columns` and the risks.
- **Test:** `test_masks_nullable_integers_and_indexes_are_respected`.
