# A few simulated workloads have a short round

- **Status:** fixed
- **Found by:** `TestCohortsFillInRandomWorkloads` with `-seed-count 2000`, and unseeded runs of `TestEveryCohortFillsInTheFirstHalfOfItsRound`.
- **Symptom:** A round selects less than 99% in its first half. Such runs fell from 11 to 3 in the first 2,000 workloads, from 42 to 17 in the first 6,000, and from 29 to 13 in 4,000 more that were not used for the fixes.
- **Cause:** See the tables.
- **Fix:** [The scheduler without bookings](../decisions/scheduler-without-bookings.md) fills the six known seeds. Arrivals remain statistical: about 0.4% of fresh workloads have a short round, which is no fewer than before, and `docs/reference/traffic.md` states that as a limit.
- **Earlier attempts, with bookings:** Seven of ten causes. Failed attempts, in the first 6,000 workloads: moving a repeated appointment only away from the round's start left 44 short runs. Moving it to a fifth of the round, with a shorter window for small studies, left 17, two of them with larger deficits. The margin in every study failed three other tests. A margin for the refusals of other aggregators changed no result, and nor did standby at three standard deviations.
- **Test:** `TestCohortsFillInRandomWorkloads` and `TestAtMostOnePercentOfRandomWorkloadsHaveAShortRound`.
- **Cost:** In a study's first rounds, and while always-on devices are absent, turns leave up to half of the window free. By calculation, that raises the peak rate of check-ins by up to 2.4 times in rounds of about 1 s, and by 8% for a turn ten rounds of 30 s ahead. Check-ins per selection stayed at 1.30.

## Fixed causes

| Cause | Seeds | Fix |
| --- | --- | --- |
| Rounds opened later than predicted, so an appointment preceded its round. An offline device repeats it a period later, and skipped that round | 279, 1030, 1073, 1478, 1611, 1687, 1838 | Turns begin after a margin that grows with the measured drift and with their distance |
| A small study had seen no absence yet, and declined all standby before its last turn was missed | 898 | Fewer than 90 appointments do not show that nobody is absent |
| The first devices of round 1 were booked beyond round 2, which then needed everyone | 2039, 3455, 4310 | They get standby in round 2 while the attendance is uncertain |
| One round's high attendance booked patients far ahead | 3512, 4218, 5950 | The margin also allows for the error of that sample |
| After `unavailable`, a retry of up to 500 ms missed the first half of a 1 s round | Jitter 86 | The delay is at most 100 ms plus an eighth of the round |
| An aggregator's start [capped the lead](short-cohorts-after-graceful-restarts.md), although nobody was about to return | Jitter 45 | See there |
| One device checks in at two aggregators at once, and takes two of the last units of quota. The final recount did not see a unit in transit | 4 of 3,000 runs on production aggregators, each short by one device | While quota is in transit, the coordinator withholds `cohort_full` and recounts, at most 8 more times in a round |

## Open causes

| Cause | Seeds | Obstacle |
| --- | --- | --- |
| A study needs every online patient, and one revokes between the round's quarter, where supply is counted, and the appointment | 239, 942 | All appointments would have to fit between the margin and the quarter |
| In rounds of about 1 s, an appointment that is missed many times drifts out of the first half | 2657, 4427 | An offline device cannot learn when rounds open |
| A storm takes more patients than the standby replaces. This was not traced | 2111 | Overbooking is [limited](../decisions/full-cohorts.md#dropped) to 1.25 cohorts |
| Not traced | 189 | |

## Tests that depend on their seeds

This table is that of the scheduler with bookings. [The current results](../measurements/scheduler-seeds.md) replace it.

These simulations are deterministic and pass with their own seeds. With 12 other seed offsets they fail as follows, both with and without the
[attempt for late devices](polling-gains-turns-among-late-devices.md). The failures were not traced, and those of polling may belong to [its open bug](polling-gains-turns-in-large-cohorts.md).

| Test | Failures of 12 |
| --- | --- |
| `TestCohortOfMostPatientsFillsWithAFewDevicesOffline` | 8 |
| `TestCohortsFillAfterAChangeOfTheRoundDuration` | 7 |
| `TestCohortsFillWithinThreeRoundsOfALongShortage` | 4 |
| `TestPollingGainsAtMostTwoTurnsInACohortOfMostPatients` | 4 |
| `TestPollingOrLyingGainsAtMostTwoTurns` | 3 |
| `TestCohortFillsSoonAfterMostDevicesGoOffline` | 3 |
