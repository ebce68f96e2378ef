# Changed terms are not shown at signing

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** terms were amended while they were on screen. The grant was rejected, and no screen showed the change.
- **Cause:** the page did not keep the terms that the patient had read.
- **Fix:** the dialog shows old and new values, and a rejection leads back to it.
- **Test:** `TestPatientSeesWhatChangedSinceTheyReadOrSigned`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
