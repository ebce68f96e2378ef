# A researcher's or operator's `model receipt` has no access log entry

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** The manual says that every read of a receipt is logged, but this one is not. The receipt has no patient's data.
- **Cause:** `recordManifestAccess` deliberately logs nothing for a caller who gets only the manifest's commitment.
- **Test:** `test/knownbugs/version_receipt_has_no_access_entry.py`, an expected failure.
