# Measurements with deferred compactions

[Performance](../../docs/performance.md) has the current figures. These runs follow [the earlier ones](third-measurements.md). Unless stated, they are at `55e3dc2`.

## Against 1f132b5

Alternating, on 32 cores. Parentheses hold the seconds that the vCPUs waited for their host.

| Workload | `1f132b5` | New build | Ratio |
| --- | --- | --- | --- |
| `reference.json`, seed 141507, `88a8957` | 260 (2,300) / 759 (1,353) / 907 (78) | 769 (2,307) / 1,019 (86) / 1,045 (19) | **1.15**, in the one quiet pair |
| `commons.json` until 560 s, `5f5bac5` | 587 (358) / 608 (520) | 629 (712) / 632 (7) | **1.06** |

The first three reference runs missed their expectations, and the release's first had 132 violations. Its second Commons run missed the revocation p99. The new build had no violation.
The [changes to the aggregators](../decisions/update-cost.md) gain 4 to 12% at low rates, and nothing in the reference workload.

In the Commons, the aggregators fell from about 1,410 to 1,235 s, but **the replicas rose from 440 to 526 s**. That rise was not profiled. The release's devices never read the ledger.
The loopback interface carried 54,800 and 23,240 bytes per update, with headers, Raft and patients' calls.

## Three separate servers

| Workload | Cores | Generators | Revocation p50 and p99, ms | Lowest cohort | Result |
| --- | --- | --- | --- | --- | --- |
| Commons | 4 of 6 | 16, with `GOGC=off` | 29, 74 | 1 | **Missed** 50 ms |
| Commons | The same machines | 36 | 27, 74 | 1 | **Missed** 50 ms |
| Commons | 4 | 16, with `GOGC=off` | 61, 245 | 1 | Passed |
| Aligned | 4 | 28, with `GOGC=off` | 40, 332 | 0.54 | **Missed** 250 ms |

Every round was on time, and no run had a violation. The logs of the first, third and fourth show no change of coordinator. The last two are worse than their earlier 164 and 168 ms,
on other machines, and no run separates the code from the machines.

The first guess for the 74 ms was the generators' garbage collection, because one generator at a time had the slow calls of a shorter run. More memory and more generators changed nothing.
At the storm's peak in the first run, the replicas answered 99.9% of the writes within 32 ms of receiving them. So most of the tail precedes the handler or follows it: in the tunnel, the accept or the handshake.

## Against etcd

`benchmarks/writes` with its defaults, alternating, on 8 cores with no other load.

| Ledger: writes a second, p99 in ms | etcd | Ratio |
| --- | --- | --- |
| 21,779, 90 | 10,808, 235 | 2.02 |
| 26,966, 72 | 12,787, 197 | 2.11 |
| 29,755, 66 | 14,129, 185 | 2.11 |

The writers share those cores. Compactions that the ledger deferred can fall after the 60 s.

## Other workloads

| Cores | Passed | Failed |
| --- | --- | --- |
| 8 | `smoke`, `mobile`, the three with large models, and `million_parameters` with 132. At half scale `aggregator_outage` and `peer_comparison`. At 0.3 `hot_study_storm`, `cold_start` and 20 generated fault schedules | See below |
| 32, at `4790afe` | `many_studies` with a publish p99 of 242 ms, `majority_outage` in 5.6 s, `revocation_flood` in 21.6 s, `link_overload` with 109,527 updates, and `phones` with 696 updates per CPU second | |

`phones` had 1,112 earlier, on another machine. A copy of 110 s, alternating on a third, gave 732 / 755 / 752 for `cfa4453` and 687 / 789 / 779 for `ca1ba19`.
All six had no violation, and missed the fair share, probably because they were so short.

| Failed on 8 cores | How | Generator lag p99 |
| --- | --- | --- |
| `majority_outage` | A write took 51 s. 13 violations; those printed were short cohorts | 26 s |
| `many_versions`, twice | 376 and 3,751 violations; those printed were cohorts that filled late, in rounds of 1 s | 0.4 and 0.9 s |
| `phones`, at half scale | Revocation p99 109 ms | 2.7 s |
| `failover` | Revocation p99 57 ms | 60 ms |
| `many_studies`, five times | Publish p99 256 to 417 ms. `c52c72b` had 342 to 447 ms, alternating with the last four | 9 ms |

## The promise check

| Run | Violations |
| --- | --- |
| 3 replicas, seed 63 | **1**: a patient's fourth turn came at a mean of 1.9, which exceeds the bound of two turns by 0.1 |
| 3 replicas, seeds 72 and 83 | 0. Seed 72 had [two late writes](promise-check.md) on an overloaded machine |
| `remote`, on three separate servers | 0 |

The last had power loss of each server, of all three, and of one during that recovery. It also had three partitions, two disks at 10 operations a second, 5% packet loss at two servers, and links of 5 and 20 Mbit/s.
