# `patient recover` refuses the text of the recovery file

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** The command called the code malformed.
- **Cause:** The portal's file has an explanation after the code.
- **Fix:** The command ignores what follows an empty line.
- **Test:** `TestRecoveryCodeInEnrollmentFieldIsNeverSent`, which fails without the fix.
- **Cost:** None.
