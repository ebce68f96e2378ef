# Devices of 1f132b5 read `345.1` under the criterion `dx = 345.10`

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** such a device used 30 records, of which 15 met the signed criterion.
- **Cause:** it compares any two numbers by value, and `dx != ∅` holds for all its records.
- **Fix:** the terms have the code in quotes. That release parses them and can revoke, but finds no eligible record, whatever the servers' release. It stores that decision, so current libraries store theirs under another key, and decide again after the upgrade. For `!=`, a comparison of numbers only excludes more codes.
- **Test:** `TestRequiredCodeIsNoNumberToAReleasedDevice` and `TestAmendmentQuotesOnlyAChangedOrDeclaredCode`, which fail without the fix. Also `TestEarlierReleaseDoesNotDecideEligibilityForAQuotedCode`, its Python equivalent, and the checker's `TestCriterionThatBecomesExactNeedsNewSignatures`.
- **Cost:** a device of 1f132b5 takes no part in such a study. Nor does an app that compares `Criterion.Value` itself.
