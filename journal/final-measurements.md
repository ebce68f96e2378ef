# Final measurements

The one-machine figures of [performance](../docs/performance.md), measured again at `87f95f7`. The control is `5fb206d`, the last measured
commit of the speed work. Each commit uses its own load generator. Every run is listed, in the order of the three repeats, and there was no warm-up.

    go build -o bin/fedfence ./cmd/fedfence    # Go 1.26.8

## The reference workload

A dedicated 32-vCPU guest with 125 GiB: AMD EPYC, family 25, model 1, without `avx512ifma`. Each repeat ran the first command at `5fb206d`, then all four at `87f95f7`.

    benchmarks/measure.sh device bin/fedfence workloads/reference.json
    benchmarks/measure.sh device-floor bin/fedfence workloads/reference.json --floor
    benchmarks/measure.sh pooled bin/fedfence workloads/reference.json --connections pooled
    benchmarks/measure.sh pooled-floor bin/fedfence workloads/reference.json --connections pooled --floor

| Commit and mode | Updates per server CPU second | Floor | Publish p99, ms | Revocation p99, ms | Aggregators' CPU seconds | Replicas' CPU seconds |
| --- | --- | --- | --- | --- | --- | --- |
| `5fb206d`, per-device | 678 / 783 / 775 | | 66.2 / 78.5 / 83.5 | **16.4** / 13.1 / 13.1 | 505.1 / 438.7 / 443.2 | 124.5 / 106.2 / 107.4 |
| `87f95f7`, per-device | 755 / 731 / 755 | 492 / 485 / 503 | 73.1 / 81.5 / 76.9 | 13.7 / 13.3 / 13.9 | 453.0 / 468.7 / 452.2 | 112.3 / 114.9 / 113.0 |
| `87f95f7`, pooled | 2,291 / 2,199 / 2,140 | 1,327 / 1,315 / 1,278 | 40.0 / 46.9 / 103.3 | 8.9 / 9.0 / 9.0 | 112.6 / 116.8 / 123.8 | 73.7 / 77.2 / 75.6 |

No run had a violation, and each met the workload's expectations. The largest aggregator had 682 to 687 MiB per-device, and 529 to 535 MiB pooled.

**The median of 755 is 2.6% below the control's 775, and inside the control's range.** That range is wide only because of its first run:
the other two are above every run of `87f95f7`. So these runs neither show nor exclude a loss of about 3%. The [earlier series](baseline.md) of `5fb206d` gave 744 to 777.

The guest's vCPUs waited for the host for 41, 2 and 2 s in the control's runs, and for 27, 20 and 448 s over the four commands of `87f95f7`.
