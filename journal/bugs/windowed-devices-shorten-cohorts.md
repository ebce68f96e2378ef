# Devices with execution windows shorten cohorts

- **Status:** fixed
- **Found by:** a tester, a model, with the Go client on real processes.
- **Symptom:** A study had a cohort of 30, 40 always-on devices, and 60 that ran for one round and slept for a mean of 8. With no fault, cohorts were 90 to 93% full, and the smallest had 14 patients, while always-on devices were refused. Release 1f132b5 fills every cohort, but gives the devices with windows about 70 turns instead of 300. In the simulation, single rounds fall to 16% if a third of the devices wake about once in two rounds.
- **Cause:** Always-on devices come early in a round, and a refused one does not return in it. Three estimates refuse too many of them. `mayLackPatients` counts sleeping devices as online, so the patients who are ahead seem unnecessary. `isShort` allows for no variance in the number of devices that will wake. The forecast counts some refused devices as supply.
- **Fix:** [The scheduler without bookings](../decisions/scheduler-without-bookings.md) reserves nothing for devices that may wake. It lengthens the window instead, so always-on devices fill the rest at its end. The simulated mean cohort is 100%, and the lowest fair share 0.96.
- **Earlier attempts, with bookings:** None. Each attempt in the table left short rounds, and lowered fair shares or let polling devices exceed the lead of two turns more often. A related [stall](refused-windowed-devices-stall-training.md) is fixed.
- **Test:** `TestWindowedDevicesLeaveNoCohortShort`.
- **Cost:** None.

The attempts were simulated before the fix of the stall. The first two figures are the mean cohort and the fair share of the devices with windows, in 10 seeds of the workload above.
The last two are from 600 random workloads with windows, about half of which have polling devices.

| Attempt | Cohort | Fair share | Cohort, random | Workloads with a lead above 2 |
| --- | --- | --- | --- | --- |
| None | 91.1% | 0.89 | 97.2% | 5 |
| A: `isShort` subtracts two standard deviations of the waking devices | 94.3% | 0.81 | 97.8% | 8 |
| B: the next round books as many more | 91.3% | 0.86 | Not run | Not run |
| C: `mayLackPatients` omits overdue devices with windows | 96.0% | 0.85 | 97.8% | 28 |
| A and C | 99.3% | 0.69 | 98.2% | 32 |
| C, and `isShort` ignores waking devices | 99.7% | 0.62 | Not run | Not run |
| D: C, only for a lead of at most 1.5 | 96.0% | 0.85 | 97.6% | 4 |
| E: no refusal counts as supply unless the round is full | 90.8% | 0.89 | 97.9% | 4 |
| D and E | 96.4% | 0.85 | 98.3% | 5 |

On real processes, A and C filled 99.2% in one run, and D and E 96.1 to 97.5% in three. Ignoring waking devices fails `TestPhonesGetFairSharesOfFullCohorts`.
E fills over 99% where devices wake often. However, with 120 patients, a cohort of 80, and devices that poll or claim false windows, it raised the seeds with a lead above 2 from 6 to 15 of 120.
D raised the random workloads with a fair share below 0.8 from 128 to 140. It has not been tested together with the fix of the stall.
