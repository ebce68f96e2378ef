# Measurements with sessions and quotas

[Performance](../../docs/performance.md) has the current figures. This entry has the runs behind them, and those that failed.

## The main number

| Series, on an idle 32-core machine | Runs | Seconds that the vCPUs waited |
| --- | --- | --- |
| `reference.json`, `1f132b5` | 905 / 819 / 973 | 6 / 194 / 1 |
| Alternating with it, `073840e` | 1,016 / 1,049 / 1,039 | 3 / 1 / 2 |
| With P-256 keys, `4011169` | 768 / 745 / 749 | 83 / 367 / 164 |
| Alternating with it: `phones.json`, only 5 s, only 100 s | 1,112 / 1,157 / 840 | 9 / 32 / 78 |

The ratio of the first two medians is 1.15, and that of the quietest pair 1.07. The aggregators fell from 367 to 298 s, but the replicas rose from 101 to 110 s, despite wider entry spacing.
That rise was not profiled. The P-256 runs had a revocation p99 of 26, 35 and 21 ms. The generators lagged by 0.9 and 4.2 s at p99 in the first and last phone runs.

## Separate machines

| Run | Commit | Result |
| --- | --- | --- |
| `commons_short.json`, three servers on 4 of 6 cores | `4b23142` | Passed, with a revocation p99 of 37 ms |
| Its storm times ten, with 10 gateways and 32 aggregators of one core | `1c39a02` | **Failed**, with 29 violations; the ten printed were short cohorts. The aggregators' machines had no idle time, and [device retries](../decisions/device-congestion.md) kept them so. Revocation p99 801 ms |
| The Commons on 4 of 6 cores, on 4 cores, and aligned on 4 cores | `043fa5b` | Revocation p99 **71**, 164 and 168 ms. Changes of coordinator were not recorded |
| Ten times the Commons | `d89c7ae` | Below |

The tenfold run had 3 voters on 6 cores each, 10 gateways on 4, 35 aggregators on 2, and 180 generators. Its setup took 15 minutes, and the aggregators needed over two more to load their views.
It published 17.3 million updates in 135 rounds, all on time, with no violation and no election but the planned one. 480 updates per CPU second are 72% of the 668 of three 4-core servers.
Replicas peaked at 4,952 to 5,725 MiB. It **missed** the revocation p99 with 821 ms, and the audit p99 with 27 s.

The gateways' 6-core machines were only 20 to 25% idle for the storm's first 80 s, while the voters' were at least 43% idle. A gateway's profile has 20% in compaction and 15% in apply, which every gateway repeats.
The next run should move cores from the voters to the gateways. Rendezvous hashing left 14 of the 35 aggregators without a study to coordinate.

## Backlogs and faults

| Workload | Commit and cores | Longest write, s | Result |
| --- | --- | --- | --- |
| `revocation_flood.json` | `e035bcf`, 8 | 21.8 / 22.1 / 21.9 | Passed |
| `faults.json` | `4011169` and later, 16 | 1.5 / 1.6 / 1.4 | Passed, once with a revocation p99 of 49.9 ms against 50 |
| `majority_outage.json` | `e035bcf`, 8 | 28 / 25 / 41 | **Failed**, the last with six short cohorts. The generators lagged by 10 to 18 s |
| | `4011169`, 32 | 2.1 / 2.4 | Passed. A third run **ended at its start**, because the clock stepped by 1.5 ms |
| | With such steps allowed, 32 | 8.2 / 5.5 / 5.4 | The second **missed** its publish p99, through [a fault of the benchmark](fault-test-review.md#the-start-of-a-recovery-window) |
| | `48ea5ba`, another 32 | 3.6 / 2.8 / 2.7 | Passed, alternating with 31.7 / 31.0 / 29.6 for `1f132b5` |

Before the series with 8.2 s, the guest was suspended for 15 s. Afterwards the same workload took two to three times the CPU time. The portal's benchmark ran around that suspension.

These passed once: `smoke`, `large_model`, `large_model_storm`, `largest_model`, `failover`, `many_studies`, `peer_comparison`, `capacity`, `overload`, `mobile` and `aggregator_outage`.
`link_overload` had 108,875 and 108,680 updates, alternating with 38,782 and 38,472 for `1f132b5`. `million_parameters` had 101 and 127 per CPU second, against 112 and 104.
`hot_study_storm` **missed** its revocation p99 on 16 cores, with 67 ms, and passed on 32. `cold_start` **failed** on 16 cores, with generators that lagged by 8 s, and was not repeated.
The clock step also ended `many_versions`, which was not repeated. An idle aggregator used **5.6%** of a core, where earlier runs had 4.4 and 4.96%.

Class V F1 on MIT-BIH, with seeds 1 to 5: 0.82, 0.78, 0.88, 0.84 and 0.90.

## The promise check

All at `e035bcf`.

| Run | Writes | Versions | Violations |
| --- | --- | --- | --- |
| 3 replicas, seed 63 | 129,549 | 2,705 | **3**, all of the [bound of two turns](../decisions/lead-bound.md) |
| 3 replicas, seed 71 | 130,751 | 2,667 | 0 |
| 5 replicas, upgraded from `1f132b5`, seed 61 | 159,743 | 3,654 | 0 |
| `remote`, on three separate servers | 96,212 | 1,740 | 0 |

The last had power loss of each server, of all three, and of one during that recovery. It also had three partitions, two disks at 10 operations a second, 5% packet loss, and links of 5 and 20 Mbit/s.

## A livelock that the race detector's slowness exposed

An entry that took every replica over 2 s to apply made the leader transfer leadership, and the entry was proposed again without end.
That time now counts only while another voter has applied more.
