# A polling device gains turns if the other devices are late

- **Status:** fixed
- **Found by:** CI, as an intermittent violation of `appointments/lead` in `TestCheckAcceptsRealTraceAndDetectsAlterations`.
- **Symptom:** Without a fault, a patient had a fifth turn while the fair number was 2.6. That workload, extended to about 50 s, violated the rule in 3 of 12 runs. In the simulation, with 50 patients, a cohort of 10 and check-ins up to 1 s late, a polling device was 21 turns ahead after 60 rounds of 2 s. The scheduler of `8629912` has the bug too.
  `TestNoDeviceGetsMoreThanTwoTurnsAhead` also failed once in CI: a regranting device had 7 turns, against 4 for the lower quartile of the honest ones. It [repeats](#the-tests-on-real-processes) with too little CPU or with pauses, which delay honest check-ins by 100 to 500 ms.
- **Cause:** The forecast counts a device as absent 250 ms after its appointment. Late devices thus lowered the open round's attendance to about 0.3, although it ended near 0.9. The next round seemed short, so the patient who had just been selected was booked for it. That round seemed short too, and admitted the patient with any lead.
- **Fix:** [The scheduler without bookings](../decisions/scheduler-without-bookings.md) admits by turn counts alone, and no forecast can lift the limit. The greatest simulated lead over the honest mean is 2.4. The promise changed too: vacancy turns are exempt from the bound.
- **Earlier attempts, with bookings:** Partial. The [refusal at a low attendance](polling-gains-turns-at-low-attendance.md) also applies at a higher one, to at most half a cohort of the patients with the most turns. The greatest simulated lead fell from 33 to 2.6. The workload of that test violated the rule in 1 of 32 runs of at least 40 s, against 2 of 10 before. Both were measured with an exception to the rule that was later reverted.
- **Failed attempts:** `79d1a165` counted absent devices as late before it booked or admitted a patient who was far ahead. It kept the bound, and was reverted: after most devices had returned briefly and left again, up to four rounds in a row selected nobody. A tester, a model, found that. Applying it only after a full round, only to admissions, or only to the booking after a selection also left more rounds short.
- **Test:** `TestPollingLeadIsLimitedAmongLateDevices` and `TestOnlyVacancyTurnsRaiseAScoreAboveLevelPlusTwo`.
- **Cost:** If many devices go offline at once, the refused patients are missing from one round. In 2,400 simulations in which 50% to 70% did so, 2,595 rounds had less than half a cohort, against 2,507 before.

## The tests on real processes

Enough load can trigger this bug in two tests. A model that wrote neither change reviewed one for each. No limit or rule changed.

- **`TestNoDeviceGetsMoreThanTwoTurnsAhead` was replaced.** It assumed that honest devices keep their appointments, but in 20 failed runs, 10% to 57% of their check-ins missed the window of 250 ms.
  In 17 of those, no device was over two turns above the mean, so the test was wrong. The other 3 showed this bug.
  Its rounds, poll interval and claimed window are now four times as long. It takes about 60 s more, and no longer covers rounds of 1 s.
- **`TestCheckAcceptsRealTraceAndDetectsAlterations` is unchanged, and still fails in rare loaded runs.** `e1eda9b6` made its devices keep appointments, in rounds of 4 s instead of 2 s.
  That was reverted: the test was right, the change only avoided the bug, and the mean of each run's greatest lead rose from 0.79 to 1.09.

Each cell counts the failed runs. Pauses stop each process independently for a third of the time, with a mean of 100 ms, and also of 250 ms in the acceptance test.

| Condition | Acceptance test, before | After | Promise check | With the reverted change |
| --- | --- | --- | --- | --- |
| Four acceptance tests on one core, or three recordings on two | 14 of 30 | 0 of 6 | 0 of 14 | 0 of 8 |
| Pauses | 5 of 10 | 0 of 20 | 0 of 17 | 0 of 11 |
| Mutation: admit every check-in | 3 of 3 | 3 of 3 | 10 of 12 | 5 of 6 |
| Mutation: admit every device that is not due | 3 of 3 | 3 of 3 | 4 of 10 | 4 of 6 |
| Mutation: admit every device with an execution window | 0 of 3 | 0 of 3 | 4 of 12 | 6 of 6 |
| Mutation: a grant erases the booking | 3 of 3 | 3 of 3 | Not run | Not run |
| Mutation: count no turn for a tenth of the patients | 2 of 3 | 3 of 3 | Not run | Not run |
| Mutation: admission ignores the lead, but booking does not | 0 of 3 | 0 of 3 | 0 of 2 | Not run |
