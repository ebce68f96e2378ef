# Full cohorts in any workload

## Problem

[Appointments](appointments.md) filled cohorts of hundreds in rounds of 30 s. Elsewhere rounds were short: 1,345 of 32,700 in `many_versions.json` under load,
and one with 29 of 30 devices failed CI. Standby was a fixed 18%, a point forecast declined it, and the last appointment was 60 ms before the middle of a 1 s round.

## Method

`TestCohortsFillInRandomWorkloads` runs the production schedule and pacer on a simulated clock, with three aggregators. It draws cohorts of 5 to 3,000,
0.7 to 15 cohorts of patients, rounds of 1 to 60 s, availability of 0.15 to 1, device lag up to 200 ms, late openings, budgets and storms. Each workload has 12 rounds.

## What each mechanism gains

One mechanism removed at a time, in 500 workloads.

| Removed | Workloads with a short round | Short rounds |
| --- | --- | --- |
| Nothing | 1 | 3 |
| First standby beyond 1.15 cohorts, on idle aggregators | 44 | 125 |
| An offline device repeats its standby in the next round | 37 | 87 |
| A missed appointment repeats at the measured period, and moves toward the quarter of the round | 36 | 140 |
| The forecast's lower bound of three standard deviations | 9 | 11 |
| More standby for small cohorts | 4 | 7 |
| An early device waits a twentieth of a short round, and not 250 ms | 2 | 6 |
| Patients whose budget may end do not count for the next round | 2 | 4 |
| A standby device is invited again if the next round lacks devices (2,000 workloads, of which 4 fail with it) | 10 | 11 |

| Change | Before | After |
| --- | --- | --- |
| Late devices count toward the next round: handshakes per selection at availability 0.6, in six rounds | 1.62 | 1.38 |
| A small study's appointments allow for the variance of the opening: check-ins per selection, with publication in 0 to 800 ms | 2.31 | 1.09 |
| Top-ups follow the appointment, not the arrival: share of devices that delay their check-ins to the end of the window | 1.76 | 0.68 |

The second explains the [`round_closed` refusals](../measurements/device-cost.md) with large models. Rounds were predicted to open after the shortest recent publication, and devices came 100 ms later.

With all devices online, cohorts of 9,000 and 2,000 now take 1.01 and 1.02 handshakes per selection. Standby is admitted as late as the lower bound allows, so it rarely displaces a turn.
A budget counts as ending only after as many selections as it allows. Before, one patient in `max_contributions` was overbooked from the first round on.

## Dropped

- **Standby that follows the measured rate of revocations.** With and without it, 18 of 500 storms of 40% per round left a round short.
  That round is the storm's first, which no measurement foretells. Top-ups fill the later ones.
- **24% of standby in place of 19%** (18% was kept). Of 300 storms that begin at the worst time, 4 against 4 were short at 30% per round, and 6 against 12 at 60%.
  The invariant's supply and the design's limit on overbooking are both 1.25 cohorts, so no permitted standby fills all such rounds. They lack up to 4%.
- **Less standby for large cohorts.** Their variance needs 3%, but the rest is the only protection against such a storm. A declined handshake costs a tenth of a full one.
- **A first standby of up to half the assumed connection rate in every study.** In `many_versions.json` the burst delayed the turns, and 44 of 80 first rounds were short. It now shrinks in rounds below 5 s.

## What remains

Of 2,000 workloads, 4 have short rounds, 7 in all. Three have availability below 0.2, where an appointment that is missed ten times drifts out of the round's first half.
The simulation has idle aggregators, scales its storms by the availability, and gives offline devices openings that are at most 50 ms plus 2% of a round late.
With unscaled storms 5 failed: a study that needs every online patient is short if one revokes between the round's quarter and the appointment.

## Real runs

One run each, on a busy shared machine.

| Workload | Short rounds |
| --- | --- |
| `many_versions.json` for 50 s, before | 424 of about 3,800 |
| The same beside it, with the dropped first standby | 46, of which 2 after the first round |
| The same alone, as kept | 0 in two runs |
| 19 studies with cohorts of 4 to 500, rounds of 1 to 6 s, budgets, an expiry wave, and storms of up to 80%. Availability 1, generator lag 315 ms | 2, both in first rounds of 1 s |
| The same at 0.7 and 0.3, when a new device that was offline returned at any time | 4 and 23 |
| The same once it returns within a quarter round, with a larger first standby than was kept | 0 and 1 |
| The same with the smaller first standby, at 1 (twice, with lags of 319 and 6 ms), 0.7 and 0.3 | 1, 0, 0 and 16 |
| At 0.3 as kept, with two standard deviations more for small first cohorts | 11, all among the first three rounds, of 1 to 3 s |

## Tests

Whether a real round fills in its first half depends on the machine's speed. With four copies of the tiny workload on one core, 20 of 20 runs failed.
In the demo, check-ins that were sent before the close and answered after it counted as refused. The test workloads and the demo now check only the upper limit of a cohort.
The simulation checks the minimum with the same formula, and `TestRestartOfAllAggregatorsDoesNotEnlargeTheCohort` fills a cohort on real processes in a round of an hour.

## A block of quota granted twice

After the outage of `aggregator_outage.json`, a round selected 2,023 devices for a cohort of 2,000. In a recount, an aggregator returns its block.
Its next request looked like a repeated one, so it got the block back, while the coordinator gave it to others. A unit test with that order got 179 for 160.
Requests and responses now carry the number of returns.
