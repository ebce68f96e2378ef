# The scheduler's tests with other seeds

`go test ./internal/aggregation/schedule -seed-offset N` adds `N` to every seed, and so does that flag of `test/simulation`. Offset number `k` below is `N = 10007 k`.
Offsets 1 to 12 were new at first, and then served to trace the failures, as did others up to 700. Offsets 1,001 to 1,012 ran only on the final code and on its predecessor.
All results are simulations. The property tests of `rotation` draw new seeds in every run.

## Failures of 12

| Test | 1 to 12, before | After | 1,001 to 1,012, before | After |
| --- | --- | --- | --- | --- |
| `TestCohortsFillAfterAnOutage` | 9 | 3 | 7 | 1 |
| `TestLinkLimitFollowsTheLinksCapacity` | 7 | 0 | 5 | 0 |
| `TestCohortsFillInRandomWorkloads` | 6 | 6 | 7 | 6 |
| `TestRotationFillsCohortsIfOnlyRarelyAwakeDevicesRemain` | 6 | 0 | 4 | 0 |
| `TestDevicesThatLeftBeforeAnOutageDoNotStopTheOthers` | 4 | 0 | 9 | 0 |
| `TestPhonesGetFairSharesOfFullCohorts` | 2 | 0 | 5 | 1 |
| `TestCohortsFillAfterAChangeOfTheRoundDuration` | 2 | 2 | 0 | 0 |
| `TestRotationLimitsThePollingLead` | 2 | 0 | 0* | 0 |
| `TestCohortFillsSoonAfterMostDevicesGoOffline` | 1 | 1 | 0 | 0 |
| `TestRotationFillsCohorts` | 1 | 1 | 0 | 0 |
| `TestPollingGainsAtMostThreeTurnsBesideVacancyTurnsUnderRepeatedFaults` | 0 | 1 | 1 | 2 |
| `TestRotationIsEvenAndOverbookingBounded` | 0 | 0 | 2 | 2 |
| All other tests of the package, without the two long ones | 0 | 0 | 0 | 0 |
| Total | 40 | 14 | 40 | 12 |

\* With the corrected check.

`TestStudiesPublishWithAnyOneServerSlow` and `TestEveryCohortFillsInTheFirstHalfOfItsRound` passed with offsets 1 to 12 before the changes, and with 101 to 112 after them.
The first also passed with each slow replica and offsets 13 to 162. Its 23 failures of 150 had [a cause that was already fixed](../bugs/lagging-coordinator-grants-no-quota.md).

## After the next changes

These [hold the level for refused patients](../bugs/pollers-keep-every-turn.md), and revert the faster recovery of a link's limit. Offsets 2,001 to 2,024 ran once on each side, and served no tuning.

| Failures of 24 | Before | After |
| --- | --- | --- |
| `TestCohortsFillInRandomWorkloads` | 16 | 16 |
| `TestLinkLimitFollowsTheLinksCapacity` | 0 | **11** |
| `TestRotationIsEvenAndOverbookingBounded` | 4 | 4 |
| `TestPollingGainsAtMostThreeTurnsBesideVacancyTurnsUnderRepeatedFaults` | 4 | 3 |
| `TestCohortsFillAfterAChangeOfTheRoundDuration` | 2 | 2 |
| `TestCohortsFillAfterAnOutage`, `TestCohortFillsSoonAfterMostDevicesGoOffline` | 1 each | 1 each |
| Total | 28 | 38 |

The link's test has only the meter, and is back at its earlier rate of 12 in 24.

## Causes

| Test | Cause | Result |
| --- | --- | --- |
| Only rarely awake devices remain; devices that left | The rising minimum count made absent patients active, so the level stalled and refused those who came | [Fixed](../bugs/ineligible-signers-reduce-phone-cohorts.md) |
| The link's limit | It needed slightly over 15 s to recover | [Open again](../bugs/link-limit-outlasts-short-rounds.md): the fix was reverted |
| Phones | The surplus of a long window fell to 1% to 6% of the cohort | Its standby is half as large again. The one remaining failure was not traced |
| After an outage | Lists of standby appointments from the first round after it end together, at up to 1.16 check-ins per selection against a limit of 1.15 | Rarer since patients who are behind are spread |
| The polling lead | **The check was wrong.** It required a cohort of 95 when fewer of the 100 devices were online | A round must now select 99% of its limit, or of all online devices if they are fewer |
| Random workloads | A storm or the end of budgets takes more than the standby, and the others have later appointments. Or the study needs every online patient, and one revokes just before the appointment | Open: 27 short runs in 9,000 workloads, against 24 before |
| A change of the duration; `TestRotationFillsCohorts` after 30% go offline | Recalled devices raise one round's surplus, which ends the shortage before the invitations have adapted. One later round has 83% to 97% | Open |
| Most devices go offline | The third round has 283 to 296 of 300, because too few devices have connected by then | Open |
| Polling under faults | The lead is between 3 and 4 in a few of 1,400 rounds | Open, and more frequent: see the costs |
| Overbooking | Arrivals exceed their limit by up to 0.9% | Open, and not traced |

## Costs

| Measure | Before | After |
| --- | --- | --- |
| Declines per selection in `phones.json`, and its lowest fair share | 0.14, 0.91 | 0.20, 0.95 |
| Check-ins per selection in "windowed 30 of 100" | 1.26 | 1.44 |
| Failures of the polling test with 300 patients and short outages, of 400 offsets | 15 | 31 |
| Greatest polling lead under outages, with vacancy turns: 90 of 100, and 20 of 70 | 12.6, 7.2 | 10.5, 7.8 |

The polling test's increase comes from spreading the patients who are behind: without that it had 13.

## What failed

- A shortage after the loss of 3% of the patients: 22 short runs in 9,000, against 24.
- Ending a shortage only at the full standby: it repaired the rounds after 30% go offline, but a polling lead at a low attendance reached 4.2.
- Not raising the invitations after a round without arrivals: it made the polling test fail more often. Doubling them changed nothing.

## Remainders of earlier reviews

| Remainder | Result |
| --- | --- |
| No test fails if admission ignores the lead | No longer so. Without the check in `round`, `TestRegrantAndMoreDevicesGainNoTurn` fails. If `AdmitsPatient` admits everyone, seven tests of polling and two property tests fail. |
| No test covers the early check-in's advance of an appointment | That mechanism ended with the bookings. |
| No test covers that an upload's receive window grows only below half of the budget | **Still so.** All tests of `deviceapi` pass without the condition. |
| A query fills in three quarters of its round | So it does in a paused study, and devices are selected for that long: `TestCohortOfAPausedStudyReachesAnyQuery` shows that it misses nobody. Filling in half would take 50% more idle check-ins for the same result, and is not done. |
| Rounds after a loss of devices or a shorter duration are short | **Still so,** as above. A query in such a round is short too. |
| A query whose transfers saturate the link fails | **Still so,** by reading and by `TestQueryDoesNotChangeTheLimitOfTrainingRounds`. A query has one round, and a reduced cohort [truncated queries](../bugs/stale-cohort-limit-truncates-query.md) without notice. [On a slow link](../bugs/link-limit-truncates-query.md), three of three aborted. |
