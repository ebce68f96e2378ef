# A receipt names an unapproved study

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a patient who revoked a study ID read the name of a pending or rejected study.
- **Cause:** the receipt did not check the review state.
- **Fix:** it has the study's ID in place of the name until the approval. That an ID exists is no secret, because IDs are consecutive.
- **Test:** `TestReceiptNamesOnlyAnApprovedStudy`, which fails without the fix.
- **Cost:** none.
