# `age < 18` selects the declared missing code -999

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 3 eligible records instead of 1.
- **Cause:** the filter did not know the model's codes.
- **Fix:** a round's filter gets them. A device's one decision per grant still does not depend on the model, as `docs/reference/terms.md` says.
- **Test:** `TestCriteriaReadNumbersAsFeaturesDo`. The case failed at 1f132b5.
  The test fails if `matchesRow` ignores the missing codes.
- **Cost:** none.
