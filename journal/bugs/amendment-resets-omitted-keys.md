# An amendment changes omitted keys that the manual says stay

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A smaller `cohort_size` changed `min_contributors` from 500 to 225, so every mandate needed a new signature. Omitted learning rates of a researcher's own model were reset. The preview lists both changes.
- **Cause:** `chooseMinContributorCount` keeps the signed value only up to half of the new cohort, and `addTrainingDefaults` keeps the rates only for a built-in model.
- **Test:** `test/knownbugs/amendment_resets_omitted_keys.py`, an expected failure.
