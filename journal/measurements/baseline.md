# Baseline

The tag `baseline` is commit `03b7f2184a464406219ca8730c478d70512b65a9`, the first on which the main job ran from
start to finish with all its tests. Later versions are timed alternately against it; see
[performance](../../docs/performance.md).

The machine was a shared 32-vCPU AMD EPYC guest, on loopback. Each figure is one run. Several were taken on the
commit named beside them, shortly before the tag.

| Command | Result | Commit |
| --- | --- | --- |
| `fedfence bench workloads/reference.json` | **434** updates per server CPU second, per-device. 0 violations, publish p99 91 ms, revocation p99 14.9 ms, 3 GB in the largest aggregator | `c2f8d3b` |
| The same with `--connections pooled` | **939**. 0 violations | `dcd4104` |
| `fedfence bench workloads/smoke.json` | Passes | |
| `fedfence demo` on 2 cores | 55 s, 0 violations | `03b7f21` |
| `fedfence demo` on MIT-BIH, 100 rounds, seeds 1, 2 and 3 | Class V F1 0.794, **0.823**, 0.853. 171, 167 and 159 updates excluded. 0 violations | `e61f911` |

## What failed on the way

- The first per-device run gave 475, with 14 violations of invariant 10. A device whose reply was lost used cohort
  quota twice. The quota now has 0.5% of slack.
- The first demo on 2 cores had 1.5 s rounds and 800 connections at once, and missed its cohorts. It now has 2 s
  rounds and 24 working devices per core.

## Against the baseline

`fedfence bench workloads/reference.json`, per-device, on an idle 32-vCPU AMD EPYC guest, in this order. Each commit uses its own load generator.

| Commit | Updates per server CPU second | Publish p99, ms | Revocation p99, ms | Largest aggregator, MiB | Violations |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 439 | 301 | 63.2 | 2,948 | 3, of invariant 10 |
| `210ead6` | 818 | 107 | 14.1 | 681 | 0 |
| `baseline` | 448 | 39 | 15.4 | 3,069 | 0 |
| `210ead6` | 799 | 85 | 14.3 | 679 | 0 |

The host took CPU time from the guest during the first run, whose rate is computed from its update count and CPU times. There are two pairs
rather than three: a quoting error in `benchmarks/measure.sh` lost the results of an earlier series. Publication is slower than in the
undisturbed baseline run: 23 to 27 ms at the median, against 17. The cause is the [governor](../decisions/publication.md).

Three pairs on a dedicated 32-vCPU AMD EPYC guest without AVX-512 IFMA, in this order. The floor ran after each run of `5fb206d`.

| Commit | Updates per server CPU second | Floor | Publish p50 and p99, ms | Revocation p99, ms | Violations |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 431 | | 17, 255 | 47.7 | 11, whose text was not kept. The host took CPU time. |
| `5fb206d` | 744 | 495 | 23, 84 | 14.1 | 0 |
| `baseline` | 469 | | 15, 47 | 13.9 | 0 |
| `5fb206d` | 762 | 502 | 22, 64 | 13.9 | 0 |
| `baseline` | 460 | | 16, 68 | 14.6 | 0 |
| `5fb206d` | 777 | 489 | 20, 71 | 13.3 | 0 |

On such a guest, pooled `peer_comparison.json` gave 5,655 / 5,579 / 6,395 at `791d3f0` and 5,669 / 5,768 / 6,163 at `5fb206d`, alternating: no measurable change.

On a shared guest, `reference.json` gave 785, 786 and 794 at `6fb3a23`, `791d3f0` and `6fb3a23`, in that order. Revocation p99 was **21.4**, 10.6 and 10.1 ms.
A fourth run, at `6fb3a23`, gave 750 and **16.7** ms. Its logs show no election after the first.
