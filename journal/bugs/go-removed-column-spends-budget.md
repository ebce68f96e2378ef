# After a column is removed, a Go device spends its budget on zeros

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A participant without `ReadColumns` uploaded charged zeros in every round.
- **Cause:** The check followed the charge, although it needs no patient data.
- **Fix:** `checkCapabilities` precedes the charge.
- **Test:** `TestRemovedColumnIsNotRead` now also requires that nothing is uploaded.
  It fails if the error of `checkCapabilities` is ignored.
- **Cost:** None.
