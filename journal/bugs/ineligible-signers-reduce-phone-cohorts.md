# Signers who never connect reduced the cohorts of a study of phones

- **Status:** partly fixed
- **Found by:** a reviewer of the design, a model. It was reproduced in the scheduler's simulation, and not on real processes.
- **Symptom:** Of 10,000 signers, 500 are eligible, and their phones are awake for 0.3 rounds at a time. Cohorts of 400 fell to about 330 for all of 60 rounds. If the phones slept for a round on average, they fell from 290 to 100.
- **Cause:** The level counts the patients near the score that two cohorts exceed. With fewer than two cohorts in attendance, that is an absent patient's score, so the level hardly rose.
  All phones were then beyond the limit, and got only vacancy turns, in the 5% of a round between the window's end and the end of selection.
- **Fix:** The level follows the patients who come.
  - Patients without a turn above the minimum count do not determine that score. They are inactive once the minimum is positive, or once a long window invited everyone and still needed vacancy turns.
  - Absent patients with a higher count cannot be told from an outage in one round. So `RoundPlan.vacancy_round_count` counts the consecutive rounds with over 75% of vacancy turns. From five on, the level follows the median of the selected patients.
  - Patients far behind no longer all get the round's first instant. Without that, the new level failed `TestOutageInEveryRoundDoesNotStopAMostlyAbsentStudy`.
- **What remains:** Cohorts still dip until the level follows. With ineligible signers from the start, the third round had as little as 57% of the usual count.
  If half of the absent patients have a turn, about ten rounds are short, down to a third. A cohort of 100 had four short rounds, down to 34, as before.
- **Test:** `TestAbsentPatientsDoNotReduceCohortsOfPhones` fails without the fix. `TestKnownBugCohortsOfPhonesAreShortUntilTheLevelFollows` shows the dip.
- **Cost:** One field in each plan. See [the measurements](../measurements/scheduler-seeds.md#costs).
- **Failed attempts:** The median of the patients with a turn lowered the phones' fair share from 0.95 to 0.84. Following the selections after three rounds let polling devices raise the level during outages, with 4 of 13 seed offsets.
  Spreading the patients who are behind without regard to their lead raised the polling lead to 22.
