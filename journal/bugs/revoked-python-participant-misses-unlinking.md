# A revoked Python participant exits without sending the revocation of an unlinked device

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** With the cluster stopped, `device revoke --all` stored a revocation, and the device file was deleted. A running `Participant.run_rounds` then raised `NoMandateError`, and the mandate stayed active after the cluster's restart. A `ParticipantGroup` and Go sent the revocation. The Python library of 1f132b5 reads no stored revocations of a linked device.
- **Cause:** The participant checked the pairing only before it waited for one call of `resend_revocations`, which ends after the client's `timeout_seconds`. The file was deleted during that call.
- **Fix:** `run_rounds`, `run_round` and a `run_session` with a timeout check the pairing again after the call. An unlinked device retries until no revocation is pending, the timeout expires or `stop_event` is set. A second tester, a model, found that the first fix covered only `run_rounds`, and returned before the answer was stored, so that the request later ended a new grant. Both are fixed. A device that is still linked raises as before, because a revocation must stop a participant also offline, and its next session sends the revocation. Go's `Run` waits for the ledger in that case too. If the file is deleted after the program has exited, no key remains to sign it: the patient must revoke in the portal.
- **Test:** `test_revoked_participant_retries_only_if_it_is_unlinked`.
- **Cost:** On such an unlinked device, these calls return only once the ledger answers, the timeout expires or `stop_event` is set. It does not train meanwhile.
