# Measurements of `539eb0b`

[Performance](../../docs/performance.md) has the current figures. This entry has the runs behind them, and those that failed.

## The main number

`reference.json` on an idle 32-vCPU machine, alternately.

| Series | Other build | `539eb0b` | Ratio of the medians |
| --- | --- | --- | --- |
| Against `116244a` | 666 / 784 / 787. The first run's vCPUs waited for 379 s | 914 / 925 / 950 | 1.18 |
| Against the baseline | 439 / 455 / 472 | 914 / 916 / 855, which **failed** | 2.01 |
| The floor, against P-256 keys | 1,480 / 1,625 / 1,581 | 777 / 808 / 838, and then 974 with Ed25519 | |

**The failed run had 20 violations.** The ten that it printed are of invariant 2: version 3 of a study was pinned before a revocation that was acknowledged 0.6 to 4.6 s before the round's close.
Its history was not kept. It took 9 s longer than the other runs, as timed from outside its machine, which suggests a suspension after which the wall clock was stepped.
Ledger time follows the wall clocks, and generators record a monotonic clock. Stepping a machine's clock by 5 s during `hot_study_storm.json` gave the same violations, 24 with this build and 22 with `116244a`.
That cause is likely, not proven. `bench` now reports such a step.

## Other workloads

On one machine, two at a time on 12 to 20 cores each. Every run that is not bold passed.

| Workload | Updates per CPU second | Publish p99, ms | Revocation p99, ms |
| --- | --- | --- | --- |
| `commons.json` | 627 | 189 | 39 |
| The same with `116244a`, beside it | 609 | 107 | **55** |
| `commons_short.json`, beside `million_parameters.json`, and then alone | 608 / 580 | 105 / 50 | **81** / 18 |
| `million_parameters.json`. An earlier build had [138 to 143](../decisions/large-models.md); the loss was not profiled | 107 / 119 / 119 | 160 / 168 / 102 | 16 / 11 / 16 |
| `peer_comparison.json` | 2,262 | 19 | |
| `capacity.json` | 1,103 | 16 | 8 |
| `failover.json` | 775 | 626 | 11 |
| `hot_study_storm.json` | 344 | 64 | 17 |
| `large_model.json` | 237 | 107 | 8 |
| `large_model_storm.json` | 23 | 212 | 14 |
| `many_versions.json` | 203 | 49 | 17 |
| `smoke.json` | 99 | 27 | 12 |

`many_versions.json` **failed** on a 6-core machine, with 1,258 violations and lagging generators. Those printed were short cohorts.
`cold_start.json --cold-start` passed, and `overload.json` with one-core replicas missed its p99, a few commits earlier. The other runs of `overload.json` used a benchmark altered to give the replicas 4 cores.

## Generated fault schedules

Seeds 1 to 20 ran once each, on 8-core machines. **None had a violation, and 11 met every expectation.**
Seeds 1, 3, 4, 9, 13, 14, 18 and 19 missed the revocation p99 of 50 ms, with 52 to 141. Seed 16 missed the publish p99, with 8.3 s.
The workload is sized for 32 cores, and the generators of those nine runs lagged by 0.4 to 4.1 s. They were not repeated on a larger machine.

## The promise check

| Run | Fault stages | Writes | Versions | Violations |
| --- | --- | --- | --- | --- |
| 3 replicas, seed 41 | 54 | 171,903 | 2,343 | 0 |
| 5 replicas, seed 42 | 54 | 155,348 | 2,109 | 0 |
| 3 replicas, upgraded from `116244a`, seed 43 | 53 | 170,922 | 2,346 | 0 |
| `remote`, with three servers and a gateway on separate machines | 11 | 190,566 | 2,153 | 0 |

The last had three kinds of partition, power loss of one server, of all three and of the gateway, a power loss during a wiped replica's recovery, two disks at 20 operations a second,
20% packet loss with reordering, and a link of 5 Mbit/s. A remote run has no record of its faults, so it checks neither delays nor early selections.

## The rolling upgrade

With released clients it passed. With current clients one round selected 304 devices for a cohort of 300, while two aggregators still ran `116244a`.
[That build does so by itself](../decisions/cluster-version.md), but the round's coordinator was not identified.

## The package move

`reference.json --scale 0.5`, before and after the move (`0f0608d` and `1fa15cd`), alternately: 771 / 828 / 851 / 656 / 463 / 500.
In the last three runs the vCPUs waited for 810 to 2,784 s, against under 4 s. The fifth failed with 32 violations of unrecorded kind, and the sixth missed its revocation p99.
The one undisturbed run after the move lies between the two before it.

## The demo

On MIT-BIH, seeds 1 to 3 had a class V F1 of 0.84, 0.85 and 0.84, and no violation.
