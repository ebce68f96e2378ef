# Design variants

Each patch is an alternative that was built and measured, and lost to the default. They were measured at commit `cc936cf`,
and apply there in the form that this commit has. They are complete enough to measure, not to ship: they update no tests or documents.

| Patch | Alternative | Results |
| --- | --- | --- |
| `retry-only` | Retry a rejected `Publish` without a hold | [fence](../fence.md) |
| `seal` | Fix the manifest with a ledger entry before publication | [fence](../fence.md) |
| `hold-first` | Hold before the first attempt if a rejection is expected | [fence](../fence.md) |
| `exclude-at-close` | Subtract revoked updates only at collection | [exclusion](../exclusion.md) |
| `int8` | One byte per parameter, rounded without bias | [quantization](../quantization.md) |

```sh
git checkout cc936cf
journal/variants/build.sh /tmp/variants retry-only seal hold-first exclude-at-close int8
journal/variants/compare.sh /tmp/variants hot-storm    # or large-storm, large-model, overload
```

## Method

The machine was an otherwise idle 32-vCPU AMD EPYC guest, on loopback, with fsync. Each series ran three times,
alternating with the others, and the journal lists all three runs in order. The variants of one comparison ran at the same time,
on 8 cores each and one disk. A run has too few rounds for a p99, so "publish" is the slowest round.

| Series | Workload |
| --- | --- |
| Hot storm | `hot_study_storm.json` at `--scale 0.5`, cut to 33 s, pooled. One study has 10,000 devices per round, 16,384 parameters and 500 revocations per second, aimed at its contributors. It closes 3 rounds, and 8 other studies about 19. |
| Large storm | `large_model_storm.json`, cut to 25 s, per-device. One study has 200 devices per round, 1,000,000 parameters and 10 such revocations per second. It closes 4 rounds. |
| 80 ms | The same with `--link-delay 40ms`, on every link between servers, those between aggregators too. |

`stateless-gateway` applies at commit `8d5eccb`. [Gateways](../gateways.md) has its method and results.
