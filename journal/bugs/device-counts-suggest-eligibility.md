# The counts of device statuses disclose whether a patient is eligible

- **Status:** fixed
- **Found by:** Two testers, both models, on real processes.
- **Symptom:** A researcher recruited 240 patients one at a time for a private study with criteria, and half were not eligible. Of 14 rises of the estimate, 11 followed an ineligible patient.
  Another held a counter just below its listing threshold with 44 devices, and resumed a study whose model the app refuses. The warning then appeared for 9 of 28 eligible patients, and for none of 28 ineligible ones.
- **Cause:** Each report was a randomized response, which hides its value only up to odds of 6 to 1, and does not hide that it happened. Only an eligible device gets a turn, and so changes its status.
- **Fix:** The estimates are removed. Where counts are withheld, the researcher gets no count of statuses. [The decision](../decisions/device-status.md#counts-within-p8) has the other options.
- **Test:** `TestResearcherOfAPrivateStudyGetsNoDeviceCount`.
- **Cost:** The researcher of a private study must ask a reviewer or an operator why devices do not contribute.
