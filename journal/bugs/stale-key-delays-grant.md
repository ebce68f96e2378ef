# A replaced key's rejected writes delayed the new key's grant

- **Status:** fixed
- **Found by:** an earlier report or review.
- **Symptom:** The new key's grant waited for the patient's quota.
- **Cause:** All keys of a patient shared one quota.
- **Fix:** Each key generation has its own quota, and rejected writes a second one (03b5111).
- **Test:** `TestRejectedWritesDoNotDelayAGrantOfTheCurrentKey`. The case passes.
  The test fails if all key generations and rejected writes share one quota.
- **Cost:** None.
