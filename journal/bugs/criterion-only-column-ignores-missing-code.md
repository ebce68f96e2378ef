# age < 18 still selects the declared code -999 if age is no feature

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** `age < 18` selected -999.
- **Cause:** the list under `missing_values` was expanded only to the model's columns.
- **Fix:** the model also stores that list, for the columns that only a criterion reads. A model of an earlier release lacks it.
- **Test:** `TestCodeOfAllColumnsMeetsNoCriterionOnAnUnreadColumn`, which fails without the fix.
- **Cost:** the optional key `common_missing_values` in `fedfence.spec`.
