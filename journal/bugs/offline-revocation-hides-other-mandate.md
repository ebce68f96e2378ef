# An offline Python device reports no mandate after revoking another study

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** A newly paired device with a pending revocation of one study raised `NoMandateError` for another, active study, instead of `UnavailableError`.
- **Cause:** [An earlier fix](python-linked-device-cannot-start-offline.md) suppressed the read's error while any revocation was being sent.
- **Fix:** Only a revocation that is known to cover the participant's study suppresses it.
- **Test:** `test_offline_revocation_of_another_study_reports_no_ended_mandate`.
- **Cost:** None. The error still follows the revocation's running call.
