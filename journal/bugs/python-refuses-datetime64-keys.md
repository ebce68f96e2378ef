# Python refused a nested mapping whose keys are `np.datetime64`

- **Status:** fixed
- **Found by:** A model, from the code.
- **Symptom:** A cell such as `{np.datetime64("2027-01-08"): 60}` raised `TrainingCodeError`, although one with `date` keys passed.
- **Cause:** The check for unsigned columns takes numbers and dates for row labels, and `np.datetime64` is no `date`.
- **Fix:** It is a row label too.
- **Test:** `test_scalars_arrays_and_tensors_pass_unchanged`.
