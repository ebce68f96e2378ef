# The patient's commands forget the server list and the revoked nodes

- **Status:** fixed
- **Found by:** two independent testers, both models.
- **Symptom:** After the replicas had moved in turn, `patient revoke` and Python's `revoke_consent` reached none. After `device revoke` had learned of a revoked aggregator, the next session resumed its connection with that node.
- **Cause:** Only a training session stored the list beside the identity or device file.
- **Fix:** Opening a patient with a file makes the client keep its list in `FILE.servers`, in both libraries. That list precedes the one of a session.
- **Rejected:** One list for each exchange in the user's configuration directory. Clients with different cluster files, such as one with proxies, would overwrite each other's.
- **Later:** The staff's commands keep one list for each cluster directory in the user's configuration directory. `TestClientsFollowServersThatMoveInTurn` shows it.
- **Test:** `TestPatientStoresTheServerListWithoutASession`, which fails without the fix, and `test_patient_stores_the_list_without_a_session`.
- **Cost:** One file write for each open patient when the list changes.
