# A second header in another order makes an ineligible patient a contributor

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** a patient aged 30 contributed zeros to a study with `age >= 65`. This was never released.
- **Cause:** an earlier fix removed the general check for a second header, and its test. The decision on eligibility has no model to validate cells.
- **Fix:** the check and its test are restored. A word under an ordering criterion also counts as an invalid cell.
- **Test:** `TestEligibilityIsNotReadBelowAnotherHeader`, which fails without the fix.
- **Cost:** none.
