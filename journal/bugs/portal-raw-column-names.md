# Criteria have raw column names in Vietnamese

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** a patient could not read the eligibility criteria.
- **Cause:** terms had no labels for those columns.
- **Fix:** terms can have `column_labels` in each language.
- **Test:** `TestCriteriaAppearInThePatientsLanguage`, seen to fail in Chromium with the fix removed.
- **Cost:** the labels lengthen the description, whose last lines they are.
