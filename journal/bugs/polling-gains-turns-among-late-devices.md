# A polling device gains turns if the other devices are late

- **Status:** open
- **Found by:** CI, as an intermittent violation of `appointments/lead` in `TestCheckAcceptsRealTraceAndDetectsAlterations`.
- **Symptom:** Without a fault, a patient had a fifth turn while the fair number was 2.6. That workload, extended to about 50 s, violated the rule in 3 of 12 runs. In the simulation, with 50 patients, a cohort of 10 and check-ins up to 1 s late, a polling device was 21 turns ahead after 60 rounds of 2 s. The scheduler of `8629912` has the bug too.
  `TestNoDeviceGetsMoreThanTwoTurnsAhead` also failed once in CI: a regranting device had 7 turns, against 4 for the lower quartile of the honest ones. It [repeats](#the-tests-on-real-processes) with too little CPU or with pauses, which delay honest check-ins by 100 to 500 ms.
- **Cause:** The forecast counts a device as absent 250 ms after its appointment. Late devices thus lowered the open round's attendance to about 0.3, although it ended near 0.9. The next round seemed short, so the patient who had just been selected was booked for it. That round seemed short too, and admitted the patient with any lead.
- **Fix:** Partial. The [refusal at a low attendance](polling-gains-turns-at-low-attendance.md) also applies at a higher one, to at most half a cohort of the patients with the most turns. The greatest simulated lead fell from 33 to 2.6. The workload of that test violated the rule in 1 of 32 runs of at least 40 s, against 2 of 10 before. Both were measured with an exception to the rule that was later reverted.
- **Failed attempts:** `79d1a165` counted absent devices as late before it booked or admitted a patient who was far ahead. It kept the bound, and was reverted: after most devices had returned briefly and left again, up to four rounds in a row selected nobody. A tester, a model, found that. Applying it only after a full round, only to admissions, or only to the booking after a selection also left more rounds short.
- **Test:** `TestPollingLeadIsLimitedAmongLateDevices` fails without the fix. `TestKnownBugPollingLeadAmongLateDevices` and `TestKnownBugLateDevicesFallBehindInShortRounds` show the open part. `TestCohortsRecoverAfterReturnedDevicesGoOfflineAgain` fails with the reverted attempt.
- **Cost:** If many devices go offline at once, the refused patients are missing from one round. In 2,400 simulations in which 50% to 70% did so, 2,595 rounds had less than half a cohort, against 2,507 before.

## The tests on real processes

Two tests triggered this bug by chance, because their harnesses made the devices late. Their timing changed. Their limits, the rule and the scheduler did not.
Enough load can still trigger the bug in both. `promisecheck local` keeps the earlier workload.

- **`TestNoDeviceGetsMoreThanTwoTurnsAhead`** had rounds of 1 s, whose appointments span 230 ms, and its polls made up to 300 handshakes per second.
  Its rounds, poll interval and claimed window are now four times as long, so it takes about 60 s more. A mean `fsync` delay of up to 100 ms alone did not fail it, in 3 runs.
- **`TestCheckAcceptsRealTraceAndDetectsAlterations`** had no always-on device that kept appointments, and its polls waited for 16 concurrent calls.
  Each patient of the contended study now also checks in at each appointment. That study has at least 9 rounds of 4 s instead of about 8 of 2 s, at the same poll rate.
  The recording takes 25 s more. Keeping appointments in rounds of 2 s did not suffice: a lead reached 1.98. Halving the poll rate detected the first mutation below in only 2 of 4 runs.

Each cell counts the failed runs. Pauses stop each process independently for a third of the time, with a mean of 100 ms, and also of 250 ms in the acceptance test.

| Condition | Acceptance test, before | After | Promise check, before | After |
| --- | --- | --- | --- | --- |
| Four acceptance tests on one core, or three recordings on two | 14 of 30 | 0 of 6 | 0 of 14 | 0 of 8 |
| Pauses | 5 of 10 | 0 of 20 | 0 of 17 | 0 of 11 |
| Mutation: admit every check-in | 3 of 3 | 3 of 3 | 10 of 12 | 5 of 6 |
| Mutation: admit every device that is not due | 3 of 3 | 3 of 3 | 4 of 10 | 4 of 6 |
| Mutation: admit every device with an execution window | 0 of 3 | 0 of 3 | 4 of 12 | 6 of 6 |
| Mutation: a grant erases the booking | 3 of 3 | 3 of 3 | Not run | Not run |
| Mutation: count no turn for a tenth of the patients | 2 of 3 | 3 of 3 | Not run | Not run |
| Mutation: admission ignores the lead, but booking does not | 0 of 3 | 0 of 3 | 0 of 2 | Not run |

The promise check's failure is too rare for these samples, so an instrumented scheduler logged its precursor: the selection of a patient who was already over one turn ahead.
That happened 240 times in the 31 loaded runs before, at least once in each, with a lead of up to 4.1. It happened twice in the 19 runs after, with up to 1.3.
