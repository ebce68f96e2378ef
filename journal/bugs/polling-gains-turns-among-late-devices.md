# A polling device gains turns if the other devices are late

- **Status:** fixed
- **Found by:** CI, as an intermittent violation of `appointments/lead` in `TestCheckAcceptsRealTraceAndDetectsAlterations`.
- **Symptom:** Without a fault, a patient had a fifth turn while the fair number was 2.6. That workload, extended to about 50 s, violated the rule in 3 of 12 runs. In the simulation, with 50 patients, a cohort of 10 and check-ins up to 1 s late, a polling device was 21 turns ahead after 60 rounds of 2 s. The scheduler of `8629912` has the bug too.
- **Cause:** The forecast counts a device as absent 250 ms after its appointment. Late devices thus lowered the open round's attendance to about 0.3, although it ended near 0.9. The next round seemed short, so the patient who had just been selected was booked for it. That round seemed short too, and admitted the patient with any lead.
- **Fix:** Each aggregator measures the fraction of late arrivals. From 15% on, a turn that would end over two turns ahead is booked or admitted only if the round is short at the attendance of earlier rounds. That applies while most devices attend, and the other patients suffice for a cohort. Refusing such turns by the number of patients alone left cohorts short after a shortage of capacity. Without the two thresholds, cohorts were short after most devices had gone offline.
- **Test:** `TestPollingGainsAtMostTwoTurnsAmongLateDevices` fails without the fix. In 16 runs of the workload on real processes, the greatest lead was 1.4, against 2.9 before. The rule is unchanged.
- **Cost:** Rounds wait for late devices. In the worst simulated case, a cohort of 60 among 100 patients with check-ins up to 1.7 s late in rounds of 2 s, cohorts are 99.4% full, against 100% before.
