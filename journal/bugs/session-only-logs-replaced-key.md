# A session did not tell the app that a revocation was lost with a replaced device key

- **Status:** fixed
- **Found by:** A model, from the code of [the related fix](new-device-key-drops-revocation.md).
- **Symptom:** The error is reported once, and the patient must then revoke in the portal. Python's sessions only logged it, and Go's `Participate` dropped it.
- **Cause:** Both treated it as any failed attempt to resend, which a later one repeats.
- **Fix:** A Python session ends with the error. `Participate` joins it to its result.
- **Test:** `test_revocation_that_a_lost_key_did_not_sign_fails_once` and `TestRevocationThatALostKeyDidNotSignFailsOnce`.
- **Cost:** `run_rounds` ends once, and the app must call it again.
