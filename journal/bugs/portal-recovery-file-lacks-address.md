# The recovery file lacks the portal's address and the patient ID

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** the file did not say where to use the code.
- **Cause:** it held only the code.
- **Fix:** it has both.
- **Test:** `TestRecoveryCodeInEnrollmentFieldIsNeverSent`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
