# A cohort limit outlasted its outage

- **Status:** fixed
- **Found by:** a tester, a model, in the unreleased [cohort limit](saturated-link-undetected-with-large-model.md).
- **Symptom:** 60 devices trained for 70% of a round. After one round with interrupted uploads, the next eight had 30 to 34 updates.
- **Cause:** the limit attributed the whole arrival time to the link, including training, and so grew by 2% per round.
- **Fix:** the coordinator probes with one full cohort after the first limited round without overload, after 16 such rounds in a row, and when the median update
  arrives earlier than before the last probe. The limit returns only if the probe fails with unfinished transfers.
  With probes alone, one simulated link published 167 of 200 rounds, below the test's 170. A failure after a success now reduces the cohort by a fifth instead of half.
- **Test:** `TestCohortWithLongTrainingIsFullInSecondRoundAfterOutage` fails without the fix. `TestCohortShrinksToASaturatedLinkAndRecovers` has the opposite trigger.
- **Cost:** each probe on a saturated link loses a round. If a probe has failed, and the link then recovers without an earlier median arrival, the next probe takes up to 16 rounds.
