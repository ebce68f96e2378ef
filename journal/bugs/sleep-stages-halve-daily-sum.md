# Three nights of 8 h gave a sleep `daily_sum` of 4 h

- **Status:** fixed, except at the edges of a window if the times are in UTC, far from the patient's zone
- **Found by:** An independent tester, a model.
- **Symptom:** With stages from 22:30 to 06:30, each run of n nights was divided by n + 1 days.
- **Cause:** Each stage belonged to the date of its own end, so the evening counted as a day with a sample.
- **Fix:** A stage that begins from 18:00 on belongs to the next date. The store adds six hours to its UTC offset.
- **Test:** `TestStagesOfOneNightCountOnTheDayOnWhichItEnds`.
- **Cost:** Stages that are already stored can keep their date until they leave the window.
- **Regression:** A second tester found that 18:00 split a night in Vietnam whose times were in UTC. Adjacent stages now take the date of the last: `TestNightWithTimesInUTCIsOneDay`.
- **What remains:** A window's edge still splits such a night: 5.5 h for two nights of 8, in `TestKnownBugNightWithTimesInUTCIsSplitAtTheEndOfAWindow`. Joining it would need samples from outside the signed window.
