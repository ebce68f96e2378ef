# A rise in the count of a missing column disclosed one patient's status

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** A researcher recruited 240 patients one at a time for a private study with criteria and 30 columns, and half lacked one column. All 12 rises of its estimate followed such a patient, who therefore does not contribute. In a simulation the odds were 153 to 1.
- **Cause:** A random response named one of five states, and then one of the columns. So the odds for a column grew with their number.
- **Fix:** At first, each report counted for its true reason with probability 1/2, and for each other one with 1/7. That [still disclosed a status](device-counts-suggest-eligibility.md), so the estimates are removed.
- **Test:** `TestResearcherOfAPrivateStudyGetsNoDeviceCount`.
