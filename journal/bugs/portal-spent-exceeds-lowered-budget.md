# A study card says "ε = 4 of 2"

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** after an amendment lowered the budget, the card implied that it had been exceeded.
- **Cause:** one message served both cases.
- **Fix:** the card says that the limit was lowered.
- **Test:** `TestPatientSeesSpentBudgetPerStudyAndInTotal`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
