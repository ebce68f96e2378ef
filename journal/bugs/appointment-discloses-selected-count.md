# Polling disclosed the exact number of selections in a study with secret counts

- **Status:** fixed
- **Found by:** An independent tester, a model, by reading. It was reproduced on `ChooseAppointment`, and not on real processes.
- **Symptom:** In a contended round that fills late, a covered device's appointment moves to the next round at a time that is linear in the aggregator's count of selections. With a cohort of 400 and rounds of 60 s, polls 5 ms apart distinguished 130 from 131. `docs/reference/privacy.md` promises a precision of about a tenth.
- **Cause:** The plan of such a study is coarse, but `isFillingLate` read the exact live count.
- **Fix:** In such a study, it rounds the count down to a tenth of the cohort. As with the plan, counts on both sides of a step remain distinguishable.
- **Test:** `TestPollingDoesNotDiscloseASecretSelectedCount` fails without the fix. `TestCohortsFillFromTheFirstRound` also runs with secret counts.
- **Cost:** A late round invites its check-ins to the next one up to a twentieth of the window earlier.
