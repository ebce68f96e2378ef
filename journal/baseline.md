# Baseline

The tag `baseline` is commit `03b7f2184a464406219ca8730c478d70512b65a9`, the first on which the main job ran from
start to finish with all its tests. Later versions are timed alternately against it; see
[performance](../docs/performance.md).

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
