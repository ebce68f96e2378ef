# A restore kept the old credential registry

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** The new operator credential was refused, and a study outlived its owner's last credential.
- **Cause:** The restore record reset only the trust in nodes.
- **Fix:** From cluster version 3 it also clears the registry, in the ledger and in `verify`. Researchers without a valid credential keep their entries, so their studies stay stopped.
- **Test:** `TestRestoreForgetsTheCertificatesOfTheOldAuthority`. It fails without the fix.
- **Cost:** A new rule of cluster version 3. Revocations after the backup must be repeated.
- **The case's set-up:** An incomplete restore now suspends studies and grants. A copy that reconciles and reinstates passes. The tests above replace the case, as checked by another tester, a model.
