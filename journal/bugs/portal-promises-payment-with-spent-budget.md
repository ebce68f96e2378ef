# The join dialog promises payment with a spent budget

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** a patient who could not contribute again was offered the compensation.
- **Cause:** the dialog ignored the spent budget.
- **Fix:** it says "No further payment".
- **Test:** `TestPatientSeesSpentBudgetPerStudyAndInTotal`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
