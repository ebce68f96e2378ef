# The counts of device statuses suggest whether the latest patient is eligible

- **Status:** open
- **Found by:** a tester (a model), on real processes.
- **Symptom:** A researcher recruited 240 patients one at a time for a private study with criteria, and half were not eligible. Of 14 rises of the estimate, 11 followed an ineligible patient.
- **Cause:** Each report is a randomized response, and the estimate follows every one. A researcher who can isolate a response, such as with devices of their own, guesses that status right in up to 68% of cases, with odds of at most 6 to 1. Each new grant or change of status is a further response. The 55% and 65% of the other figures do not include this.
- **Fix:** None yet. Lower odds would hide every reason in a small study: at 3 to 1, about 75 of 100 patients would have to share one. Noise on the sum averages away unless the ledger stores a bounded number of releases, which needs a new command.
- **Test:** `TestKnownBugRiseOfAnEstimateSuggestsThatTheLatestPatientIsIneligible`.
- **Cost:** No budget accounts for it.
