# Cohorts are short for a round or two after graceful restarts

- **Status:** fixed
- **Found by:** a tester, a model, who saw 41 to 89 of 100 with two aggregators behind nginx and rounds of 2 s.
- **Symptom:** Each run restarted both aggregators in turn, four times. With 300 devices, every cohort had 100, also at 1f132b5. With 125, the lowest had 82 at 1f132b5, and 85 and 88 before this change. None was as low as 41.
- **Cause:** A restart counts as an outage. For four rounds, patients who are ahead were then refused, even if the cohort needed them.
- **Fix:** [The scheduler without bookings](../decisions/scheduler-without-bookings.md) keeps no state that a restart loses, and tracks no outages.
- **Earlier attempts, with bookings:** Partial. They are admitted if the round opened after the outage and needs them, unless too many patients are overdue to fill it. The lowest cohorts of two runs were then 100 and 87. Admitting them whenever the cohort needs them gave 100 in both of two runs. But under repeated outages, a polling device's lead then rose from 2.1 to 3.4 turns, so that was undone. Admitting only those whose appointment is due raised the simulated lead from 2.3 to 8.2 turns, with a cohort of 90 of 100 patients, and was not kept either.
- **Test:** `TestCohortOfMostPatientsFillsAfterBriefOutages` requires 99 of 100 in 100 seeds.
- **Cost:** With 125 patients, a cohort of 100 and servers that are down half of the time, the greatest simulated lead over the honest mean rose from 2.1 to 2.3 turns.
