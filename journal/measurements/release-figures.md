# The release's figures

A model ran these for [Performance](../../docs/performance.md). Every run is listed, in order. Each ran alone on an AMD EPYC guest of 32 cores, with per-device connections and a seed that replaced the file's.
None had a violation, and every checked cohort was full. Latencies are p99 in ms, and CPU times are in seconds. Steal is the time that the vCPUs waited for the host.

## Against 1716145b

Every round was on time.

| Workload | Seed | Build | Updates per CPU second | Aggregators | Replicas | Revocation | Publish | Steal, s | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady.json`, P-256 | 7101 | 1716145b | 910 | 1,618 | 427 | **80.1** | 178 | 1,903 | **Failed** |
| | | `d3dc7bb0` | 1,533 | 838 | 374 | 27.4 | 107 | 644 | Pass |
| | 7102 | 1716145b | 1,049 | 1,392 | 382 | 23.0 | 56 | 299 | Pass |
| | | `d3dc7bb0` | 1,752 | 725 | 336 | 21.3 | 72 | 11 | Pass |
| | 7103 | 1716145b | 1,107 | 1,321 | 361 | 17.2 | 50 | 9 | Pass |
| | | `d3dc7bb0` | 1,507 | 856 | 377 | **115.9** | 349 | 1,843 | **Failed** |
| `reference.json` | 7301 | 1716145b | 964 | 324 | 116 | 17.4 | 61 | 3 | Pass |
| | | `d6d7b3a5` | 1,190 | 254 | 104 | 21.1 | 58 | 2 | Pass |
| | 7302 | 1716145b | 891 | 350 | 126 | 20.0 | 86 | 52 | Pass |
| | | `d6d7b3a5` | 1,082 | 277 | 117 | 21.9 | 73 | 6 | Pass |
| | 7303 | 1716145b | 981 | 317 | 116 | 17.0 | 62 | 2 | Pass |
| | | `d6d7b3a5` | 1,119 | 270 | 111 | 21.4 | 74 | 4 | Pass |
| `million_parameters.json` | 7304 | 1716145b | 205 | 36.0 | 11.4 | 13.6 | 164 | 0 | Pass |
| | | `d6d7b3a5` | 189 | 41.3 | 10.1 | 14.4 | 113 | 0 | Pass |
| | 7305 | 1716145b | 200 | 36.7 | 11.8 | 14.2 | 184 | 0 | Pass |
| | | `d6d7b3a5` | 164 | 46.9 | 12.3 | 15.5 | 115 | 0 | Pass |
| | 7306 | 1716145b | 186 | 39.8 | 12.4 | 20.5 | 130 | 0 | Pass |
| | | `d6d7b3a5` | 206 | 37.7 | 9.4 | 17.0 | 112 | 0 | Pass |

**The ratios of the medians are 1.46, 1.16 and 0.94. They miss the targets of 2, 1.4 and 2, and the minimums of 1.6, 1.2 and 1.3.**

- The pairs of `steady.json` give 1.69, 1.67 and 1.36. In each, steal time was against one build: the old one in the first two, and the new one in the third. The two runs with little steal time give 1.58.
  Both failures missed only the revocation limit of 50 ms, and are the runs with the most steal time.
- In those two quiet runs, the aggregators' time fell by 45% and the replicas' by 7%.
- On `reference.json` a revocation's median rose from 10 to 13 ms, and the audit p99 from 18 to 28 ms.
- At a million parameters the ranges overlap. An aggregator's peak memory rose by 70%, because it also retains [copies](../decisions/mirrors.md).

Both commits precede the [fix for saturated links](../bugs/saturated-link-loses-updates.md). No pair ran after it.

## Other workloads

One run each at `056122e5`, with seed 7201.

| Workload | Rounds on time | Included | Publish | Revocation | Longest write, s | Updates per CPU second | Steal, s | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `commons_sites.json`, cut to 490 s | 100% | 100% | **1,346** | 237 | 1.17 | 593 | 12 | **Failed:** publish, against 1,000 |
| `distant_site.json` | 98.25% | 100% | 1,979 | 429 | 1.91 | 745 | 761 | Pass |
| `many_studies.json` | 100% | 100% | 197 | 23 | 0.06 | 501 | 15 | Pass |
| `faults.json` | 96.22% | 99.47% | 57 | 23 | 0.99 | 830 | 14 | Pass |
| `many_versions.json` | 100% | 100% | 29 | 21 | 0.05 | 225 | 8 | Pass |

`commons_sites.json` was cut to fit a limit of 15 minutes, of which its setup took 4. The copy has the storm's peak, the site's loss and its return.
Its median publication took 289 ms, and the slowest 1,526. The link between the surviving sites carried 2.8 and 2.3 GB, at a limit of 100 Mbit/s. That link is a suspect, but the miss was not traced.

`commons.json` and `commons_aligned.json` do not fit that limit, and were not run here. Neither were `largest_model.json` or the comparison with etcd. [Other runs](release-workloads.md) had 6 cores.

## Earlier runs

These were of a development build with `ledger --adjust-cores`, which is now [off by default](../decisions/replica-loop.md#why---adjust-cores-is-off). Only these figures were kept.

| Workload, on 32 idle cores | Updates per CPU second: 1716145b, new | Remark |
| --- | --- | --- |
| `steady.json`, P-256 | 1,112, 1,797 | |
| `reference.json` | 968, 1,085; 914, 1,222 | The revocation p99 rose from 17 to 22 ms, and the publish p99 from 57 to 66 ms to 87 to 90 |
| `million_parameters.json` | 195, 198; 196, 216 | An aggregator's memory rose by 70%, against 15% with small models |
| `phones.json` | | Passed, with a lowest fair share of 0.928 |
| `majority_outage.json`, on 8 idle cores | | Passed once, with 5.7 s |

A second run of `commons_aligned.json` on [three separate servers](scale-runs.md) of 4 cores had full cohorts and 1,048 updates per CPU second. It **failed,** with a publish p99 of 1,798 ms and a revocation p99 of 227 ms.
