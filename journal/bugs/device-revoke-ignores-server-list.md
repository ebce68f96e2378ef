# `device revoke` ignores the stored server list

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After the replicas moved, a device trained but could not revoke.
- **Cause:** Only a session restored the list and the revoked nodes.
- **Fix:** Opening a patient restores them.
- **Test:** `test_patient_has_the_stored_list_before_any_session`, which fails without the fix, and `TestPatientHasTheStoredServerListBeforeAnySession`.
- **Cost:** None.
