# The workloads on six cores before the release

Every run is here. Each used 6 cores of a shared virtual machine with 32, for its servers and generators together, with one connection per device. The workloads are unchanged and sized for 32 cores.
The load average was 50 to 200 when it was read. During the first four runs of build A, the host also took up to 58% of these cores' time. So a pass counts, and a missed latency limit says little.
The idle machine below had 32 cores, and ran `056122e5` once with another seed.

Build A is `d3dc7bb0`. Build B adds [early quota](../bugs/lagging-coordinator-grants-no-quota.md) and [one acquisition per heartbeat](../bugs/differing-presences-repeat-acquisitions.md).
Times are p99 in ms. Lag is the generators'. `revocation_flood` had its link of 25 Mbit/s, and `link_overload` its 100 Mbit/s.

| Workload | Build | Lag | Rounds on time | Included | Publish | Revocation | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `many_versions` | A | 1,185 | 59.1% | 54.1% | 617 | 286 | **Failed:** 1,300 violations, on time, included, revocation |
| `many_versions` | B | 847 | 63.7% | 59.1% | 413 | 174 | **Failed:** 152 violations, on time, included, revocation |
| `many_studies` | A | 2,988 | 98.3% | 99.3% | 2,165 | 752 | **Failed:** 583 violations, on time, publish, revocation |
| `many_studies` | B | 3,658 | 98.7% | 98.9% | 1,956 | 707 | **Failed:** 651 violations, on time, included, publish, revocation |
| `many_studies` at scale 0.5 | B | 8 | 100.0% | 100.0% | 214 | 26 | Pass |
| `three_sites` | A | 29,327 | 60.0% | 20.9% | 6,447 | 8,290 | **Failed:** 88 violations, on time, included, publish, revocation, longest write, audit |
| `three_sites` at scale 0.2 | A | 17 | 100.0% | 99.6% | 406 | 138 | Pass |
| `distant_site` at scale 0.2 | A | 13 | 96.5% | 100.0% | 2,224 | 425 | Pass |
| `faults` | A | 4,080 | 94.5% | 99.2% | 307 | 171 | **Failed:** revocation, longest write |
| `faults` at scale 0.5 | B | 209 | 96.6% | 99.6% | 104 | 72 | **Failed:** revocation |
| `aggregator_loss` | A | 943 | 100.0% | 99.9% | 841 | 192 | **Failed:** revocation |
| `aggregator_loss` at scale 0.5 | B | 136 | 100.0% | 100.0% | 103 | 59 | **Failed:** revocation |
| `smoke` | B | 2 | 100.0% | 100.0% | 22 | 20 | Pass |
| `capacity` | B | 2 | 100.0% | 100.0% | 24 | 18 | Pass |
| `overload` | B | 6 | 100.0% | 100.0% | 31 | 23 | Pass |
| `peer_comparison` | B | 14 | 100.0% | 100.0% | 66 | 0 | Pass |
| `unequal_aggregators` | B | 5 | 100.0% | 100.0% | 25 | 38 | Pass |
| `mobile` | B | 5 | 100.0% | 100.0% | 132 | 0 | Pass |
| `majority_outage` | B | 1,195 | 58.1% | 76.8% | 59 | 30 | Pass |
| `revocation_flood` | B | 867 | 100.0% | 100.0% | 43 | 20,546 | Pass |
| `link_overload` | B | 590 | 2.8% | 81.7% | 28,115 | 6,992 | **Failed:** 5 violations, on time, included, publish, revocation, longest write, audit |
| `cold_start` | B | 868 | 100.0% | 100.0% | 94 | 85 | **Failed:** revocation |
| `failover` | B | 96 | 100.0% | 100.0% | 43 | 67 | **Failed:** revocation |
| `large_model` | B | 488 | 100.0% | 100.0% | 228 | 52 | **Failed:** revocation |
| `large_model_storm` | B | 29 | 100.0% | 100.0% | 289 | 53 | **Failed:** revocation |
| `aggregator_outage` | B | 1,390 | 65.4% | 77.8% | 115 | 159 | **Failed:** revocation |
| `hot_study_storm` | B | 22,151 | 3.4% | 0.3% | 240 | 800 | **Failed:** 40 violations, on time, included, revocation |

No run had an unfenced revocation. A report lists at most 100 violations. Those listed were short or late cohorts, except for studies without a version in `hot_study_storm`, and the losses in `link_overload`.
`phones`, `largest_model`, `distant_site` at full scale, `steady`, `reference`, `million_parameters` and the `commons` files were not run here.

## The failures

| Workload | Finding |
| --- | --- |
| `link_overload` | **A regression,** [fixed after these runs](../bugs/saturated-link-loses-updates.md). |
| `many_versions` | Too few cores. In build A every round selected its 16 devices, some of them late, and the generator sent uploads after the close of rounds of 1 s. It passed on the idle machine. |
| `many_studies` | Too few cores, and less headroom than 1716145b: see below. It passed on the idle machine. |
| `three_sites`, `hot_study_storm` | Too few cores. They were saturated, and the generators lagged by over 20 s. |
| `faults` | The cores were 85 to 96% busy after the two losses of a majority, and the last of those had the longest write, 4.27 s against 4. It passed on the idle machine. |
| The others | Only revocations missed their 50 ms. That was not traced. |

## Against 1716145b

The builds alternated, in this order.

| Workload | Build | Lag | Rounds on time | Included | Publish | Revocation | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `many_studies` | 1716145b | 11 | 100.0% | 100.0% | 322 | 75 | **Failed:** publish, revocation |
| `many_studies` | B | 174 | 99.9% | 100.0% | 466 | 55 | **Failed:** 136 violations, on time, publish, revocation |
| `many_studies` | 1716145b | 7 | 100.0% | 100.0% | 307 | 38 | **Failed:** publish |
| `many_studies` | B | 116 | 100.0% | 100.0% | 454 | 86 | **Failed:** 171 violations, publish, revocation |
| `many_studies` | 1716145b | 2,404 | 85.7% | 90.5% | 3,832 | 611 | **Failed:** 1,327 violations, on time, included, publish, revocation, audit |
| `hot_study_storm` | B | 12,149 | 24.1% | 3.4% | 774 | 587 | **Failed:** 20 violations, on time, included, revocation |
| `hot_study_storm` | 1716145b | 4,727 | 100.0% | 85.8% | 1,404 | 432 | **Failed:** 18 violations, included, publish, revocation |
| `link_overload` | B | 323 | 5.6% | 85.3% | 29,344 | 5,743 | **Failed:** 4 violations, and most limits |
| `link_overload` | 1716145b | 5 | 100.0% | 100.0% | 171 | 347 | Pass |

In `many_studies`, build B had 5,800 check-ins a second in its first two seconds, where 1716145b had 3,100 and 4,400. That saturated the cores for 3 s, a view became stale, and 946 requests got no answer.
Only first rounds were short, and they stayed short after the overload. The likely cause is that a selection whose reply is lost keeps its quota. The last run of 1716145b collapsed too, which was not traced.

In `hot_study_storm`, the servers of both builds used 95 to 100 CPU seconds, but the generators of build B lagged more, and it had 2,567 updates on time against 41,872. One pair does not show why.

## On 20 cores

One run each, with the first fix of the saturated link. Other tests used the machine's other 12 cores during the first three. No run had a violation.

| Workload | Updates per CPU second | Publish | Revocation | Result |
| --- | --- | --- | --- | --- |
| `hot_study_storm` | 444 | 130 | 25 | Pass |
| `aggregator_loss` | 738 | 383 | 69 | **Failed:** revocation |
| `majority_outage` | 296 | 59 | 19 | Pass |
| `three_sites` | 833 | 418 | 161 | Pass |
| `hot_study_storm`, 1716145b | 409 | 45 | 15 | Pass |

`TestRollingUpgradeUnderLoad` failed in three of five runs at a load average of 150, with short cohorts and late rounds. It needs an idle machine, and is unchanged.

## Simulations with other seeds

| Simulation | Seeds | Result |
| --- | --- | --- |
| `TestStudiesPublishWithAnyOneServerSlow/node=1`, before early quota | 150 earlier, and 40 | **23 and 3 failed.** One of the 40 also failed `node=2` |
| The same in build B | 150 | **1 failed,** seed 35 |
| The same in build B, with polls that wait for a paused replica | 150 | Pass |
| The three tests of `test/simulation` with random faults | 300 each | Pass |
| All of `test/simulation`, with the long tests | 3 | Pass |
| Most of it, with early quota alone | 3 | Pass |
| The replicas' simulations with random faults | 40 each | Pass |

With seed 35, the simulation dropped the coordinator's polls of the consent stream for 3 s, and then three times for over 1.4 s. A socket delivers after each pause of 150 ms.
So the same pauses were applied to real processes, with six studies of `many_versions.json` for 40 s, once for each replica. Every cohort was full, and in each run all but one of 205 to 216 rounds were on time. Revocations took 65 to 242 ms.

## Not changed

A new leader's [first full log](../bugs/full-log-outlasts-hold.md) still delays a hold on a narrow link. Starting at a limit of 1,024 would take 1.4 s instead of 2.2, which still exceeds the hold.
By the limit's formula, it would also stay at 1,024 on a link of 200 ms, where a backlog needs 4,096.
