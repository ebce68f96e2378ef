# A reloaded invitation loses its code

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** the enrollment field was empty after a reload.
- **Cause:** the page removed the code from the URL, and kept it only in memory.
- **Fix:** the tab keeps it in `sessionStorage`.
- **Test:** `TestPatientSeesWhatChangedSinceTheyReadOrSigned`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
