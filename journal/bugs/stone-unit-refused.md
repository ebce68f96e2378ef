# One weight in stones stopped a patient's study

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** An Apple Health export with the unit `st` failed with "cannot be converted".
- **Cause:** That spelling had no alias.
- **Fix:** It means `[stone_av]`.
- **Test:** `TestUnitsAreConverted`.
