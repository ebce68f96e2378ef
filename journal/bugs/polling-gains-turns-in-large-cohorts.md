# A polling device gains turns if the cohort is most of the patients

- **Status:** fixed
- **Found by:** a tester, a model, and confirmed with the Go client on real processes.
- **Symptom:** Three of 100 devices polled without proofs, in 60 rounds of 2 s. With a cohort of 95 and no fault, two of them were selected in every round. The table has the greatest lead over the honest median.
- **Cause:** If the cohort was within its square root of all patients, a vacancy admitted any lead, and a polling device saw it before standby did. Also, a selection at a restarted aggregator that still had an old booking vanished in the merge of the turn counts.
- **Fix:** [The scheduler without bookings](../decisions/scheduler-without-bookings.md) has a lead of 1.2 with a few devices offline, down from 5.1. Under repeated outages the bug is closed by a weaker promise, not by a better result: a polling device takes vacancy turns, and was 12.6 turns ahead after 100 rounds with the servers down half of the time, against 2.1 before.
- **Earlier attempts, with bookings:** Partial. A patient who is ahead and not due is refused if no device has missed an appointment for about five rounds, and the always-on devices with a lower lead exceed the cohort. A merge adds a selection to the count of an earlier round. Two cases remain, because the cohort may then need those who are ahead. With 1% of the devices offline, the simulated lead over the honest mean reaches 3.6 with a cohort of 90 and 5.1 with 95, in 100 rounds. With 2% offline and a cohort of 90, it reaches 9.2, as before the fix. With servers that are down half of the time, it reaches 2.6 with a cohort of 90. Refusing whenever attendance was above 95% lowered the leads at 1% offline to 1.4 and 2.7, but [left cohorts short](refused-standby-leaves-cohort-short.md). Ignoring the open round's attendance left seed 1907 of the random workloads short, and counting patients who had just granted again did so with seed 3880.
- **Test:** `TestPollingGainsAtMostTwoTurnsInALargeCohortWithAFewDevicesOffline` and `TestPollingGainsAtMostThreeTurnsBesideVacancyTurnsUnderRepeatedFaults`.
- **Cost:** If two devices go offline at once after full attendance, a refused patient may leave a vacancy empty for that round.

| Cohort | Fault, about every 7 s | Before, in 60 rounds | After, in 80 rounds |
| --- | --- | --- | --- |
| 95 | None | 3 | 1 |
| 95 | One of three aggregators is killed | 4 | 2 |
| 90 | The same | 5 | 2 |
| 78 | The same | 2 | 1, with an earlier form of the fix |
| 78 | All are killed | 17 | 24, with an earlier form of the fix |

Each is one run, with all devices online. The last row is about the one turn per crash that [traffic](../../docs/reference/traffic.md#failures) states for a device without proofs.
