# A polling device gains turns if the other devices are late

- **Status:** open
- **Found by:** CI, as an intermittent violation of `appointments/lead` in `TestCheckAcceptsRealTraceAndDetectsAlterations`.
- **Symptom:** Without a fault, a patient had a fifth turn while the fair number was 2.6. That workload, extended to about 50 s, violated the rule in 3 of 12 runs. In the simulation, with 50 patients, a cohort of 10 and check-ins up to 1 s late, a polling device was 21 turns ahead after 60 rounds of 2 s. The scheduler of `8629912` has the bug too.
  `TestNoDeviceGetsMoreThanTwoTurnsAhead` also failed once in CI: a regranting device had 7 turns, against 4 for the lower quartile of the honest ones. That was not traced, and did not repeat in 72 runs under load.
- **Cause:** The forecast counts a device as absent 250 ms after its appointment. Late devices thus lowered the open round's attendance to about 0.3, although it ended near 0.9. The next round seemed short, so the patient who had just been selected was booked for it. That round seemed short too, and admitted the patient with any lead.
- **Fix:** Partial. The [refusal at a low attendance](polling-gains-turns-at-low-attendance.md) also applies at a higher one, to at most half a cohort of the patients with the most turns. The greatest simulated lead fell from 33 to 2.6. The workload of that test violated the rule in 1 of 32 runs of at least 40 s, against 2 of 10 before. Both were measured with an exception to the rule that was later reverted.
- **Failed attempts:** `79d1a165` counted absent devices as late before it booked or admitted a patient who was far ahead. It kept the bound, and was reverted: after most devices had returned briefly and left again, up to four rounds in a row selected nobody. A tester, a model, found that. Applying it only after a full round, only to admissions, or only to the booking after a selection also left more rounds short.
- **Test:** `TestPollingLeadIsLimitedAmongLateDevices` fails without the fix. `TestKnownBugPollingLeadAmongLateDevices` shows the open part. `TestCohortsRecoverAfterReturnedDevicesGoOfflineAgain` fails with the reverted attempt.
- **Cost:** If many devices go offline at once, the refused patients are missing from one round. In 2,400 simulations in which 50% to 70% did so, 2,595 rounds had less than half a cohort, against 2,507 before.
