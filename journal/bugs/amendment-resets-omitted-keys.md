# An amendment changes omitted keys that the manual says stay

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A smaller `cohort_size` changed `min_contributors` from 500 to 225, so every mandate needed a new signature. Omitted learning rates of a researcher's own model were reset. The preview lists both changes.
- **Cause:** `chooseMinContributorCount` keeps the signed value only up to half of the new cohort, and `addTrainingDefaults` keeps the rates only for a built-in model.
- **Fix:** An amendment of a private study always keeps an omitted `min_contributors`, and the learning rates of any model.
- **Test:** `TestAmendmentOfAnOwnModelKeepsOmittedKeys`.
- **Cost:** A cohort below the signed minimum is refused, until the file states a lower minimum.
