# Final measurements

The one-machine figures of [performance](../../docs/performance.md). Every run is listed, in the order of its repeats.

## At `9d78326`

The commands are those of [the series before](#at-87f95f7). The control is `87f95f7`.

### The reference workload, per-device

A dedicated 32-vCPU guest without `avx512ifma`, whose host was busy. The commits alternated.

| Commit | Updates per server CPU second | Floor | Publish p99, ms | Revocation p99, ms | Wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| `87f95f7` | 619 / 781 / 728 | | 257 / 85 / 129 | 110 / 24 / 30 | 1,252 / 50 / 253 |
| `9d78326` | 733 / 725 / 721 | 485 / 497 / 509 | 48 / 70 / 49 | **24** / **21** / **17** | 203 / 247 / 229, with the floor's run |

The control's first run missed its expectations and had 9 violations of invariant 10. The others passed. The medians are 728 and 725, but the control's range cannot exclude a small loss.
**Both commits missed the revocation target of 15 ms here.**

### The other figures

Another 32-vCPU guest, family 26, with `avx512ifma`. Pairs ran side by side on 16 vCPUs each, the pooled reference run and its floor too.

| Run | Updates per server CPU second | Publish p99, ms | Revocation p99, ms | Other |
| --- | --- | --- | --- | --- |
| Reference, pooled | 1,669 / 1,569 / 1,677 | 44 / 49 / 54 | 11 / 12 / 11 | Floor 1,123 / 1,106 / 1,139 |
| Flower comparison, pooled | 4,982 / 5,072 / 5,099 | 15 / 16 / 17 | | |
| The same, per-device | 1,683 / 1,628 / 1,634 | 16 / 16 / 14 | | |
| The storm | 286 / 247 / 260 | 39 / 46 / 46 | 15 / 34 / 19 | |
| The large model with small studies | 129 / 125 / 124 | 170 / 169 / 171 | 7 / 9 / 10 | 1,694 / 1,673 / 1,703 MiB |
| Alone, budget 2,048 MiB | 52 / 53 / 52 | 192 / 187 / 184 | 12 / 12 / 9 | 1,548 / 1,538 / 1,557 MiB |
| Alone, budget 512 MiB | 57 / 57 / 58 | 186 / 150 / 191 | 9 / 11 / 12 | 449 / 413 / 447 MiB |
| Ed25519 | 442 / 445 / 445 | 61 / 60 / 41 | 21 / 17 / 15 | |
| P-256 | 403 / 407 / 410 | 60 / 63 / 47 | 29 / 28 / 19 | |

The ledger took 43,936 / 47,402 / 43,177 writes a second at a p99 of 43 / 38 / 44 ms, and etcd 35,369 / 36,445 / 36,761 at 60 / 61 / 61 ms.

Most rates are below those of the series before, and so are etcd's and the floor's. The two largest falls are the machine's. Side by side, the control gave 5,047 / 5,042
against 5,021 / 5,101 on the pooled Flower comparison, and both commits gave 51 / 57 on the large model alone.

| Overload | Scale | Goodput | Revocation p99, ms | Violations, all of invariant 10 |
| --- | --- | --- | --- | --- |
| Per-device | 1.2 | 40,810 / 37,380 / 40,790 | 14 / 14 / 14 | 0 / 31 / 0 |
| | 1.4 | 42,160 / 41,596 / 35,337 | 17 / 15 / 17 | 34 / 34 / 32 |
| | 2.6 | 42,387 / 36,680 / 38,733 | 13 / 12 / 17 | 41 / 38 / 41 |
| Pooled | 3.8 | 115,683 / 114,658 / 109,513 | 9 / 28 / **87** | 22 / 29 / 27 |
| | 4.4 | 111,448 / 109,779 / 114,634 | 10 / 9 / 10 | 41 / 40 / 37 |
| | 7.8 | 85,162 / 81,944 / 86,035 | 11 / 44 / 13 | 42 / 42 / 42 |

The scales were fixed beforehand, and the highest are 2.1 and 2.3 times the saturating load. In two pooled runs at scale 5 whose histories were read, the slow revocations came
in bursts, with no generator lag. A garbage collection on a one-core replica is the suspect; that was not confirmed.

All 14 workload files passed unchanged and without a violation: `reference` on the first guest, and the others on this one. `commons_aligned` ran pooled with `--train`, and the others per-device.

## At `87f95f7`

The control is `5fb206d`, the last measured
commit of the speed work. Each commit uses its own load generator. Every run is listed, in the order of the three repeats, and there was no warm-up.

    go build -o bin/fedfence ./cmd/fedfence    # Go 1.26.8

### The reference workload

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

On a shared guest, `87f95f7` and `5fb206d` then alternated: 676 against 667, and 736 against 741, with revocation p99s of **15.5**, **16.0**, 10.8 and 10.7 ms.
That shows no loss. The first run's logs have no election after the start.

### The other workloads

A second dedicated 32-vCPU guest: AMD EPYC, family 25, model 1, without `avx512ifma`. Each repeat ran pooled `peer_comparison.json` at `5fb206d`, then
everything below at `87f95f7`, in the order of the sections. Runs described as side by side had equal shares of the vCPUs, as in `variants/compare.sh`.
The vCPUs waited for the host for less than 1 s in each run of the control, and for 22, 296 and 41 s in the three repeats of `87f95f7`, of about 690 s each.
The waits were not recorded per command. No run had a violation or missed an expectation, except where stated.

#### The comparison with Flower

    benchmarks/measure.sh peer-pooled bin/fedfence workloads/peer_comparison.json --connections pooled
    benchmarks/measure.sh peer-device bin/fedfence workloads/peer_comparison.json

| Commit and mode | Updates per server CPU second | Publish p99, ms |
| --- | --- | --- |
| `5fb206d`, pooled | 5,577 / 5,896 / 5,592 | 14.2 / 16.3 / 19.1 |
| `87f95f7`, pooled | 6,117 / 6,714 / 5,720 | 15.0 / 14.3 / 20.1 |
| `87f95f7`, per-device | 1,889 / 1,894 / 1,803 | 19.2 / 16.6 / 18.0 |

The pooled median is 9% above the control's, but the ranges overlap. **The target of 6,900 is still missed.**

#### Consent writes

etcd 3.7.5 was built from the Go module `go.etcd.io/etcd/server/v3`, as [before](consent-writes.md).

    (cd benchmarks/writes && go build -o ../../bin/writes .)
    bin/writes -fedfence "$PWD/bin/fedfence" -etcd "$PWD/bin/etcd" -writes 200000 -runs 1

| System | Writes/s | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Ledger | 55,379 / 57,106 / 54,873 | 17.7 / 17.4 / 18.2 | 34.1 / 32.0 / 32.8 |
| etcd | 43,407 / 32,592 / 45,125 | 22.1 / 28.5 / 21.4 | 50.2 / 77.6 / 47.0 |

The ratio of the medians is 1.3. **The target of 2 is still missed.**

#### The storm and the large model

All runs are per-device. The last two ran side by side.

    benchmarks/measure.sh storm bin/fedfence workloads/hot_study_storm.json
    benchmarks/measure.sh large bin/fedfence workloads/large_model.json
    jq 'del(.study_groups[1])' workloads/large_model.json >large-only.json
    benchmarks/measure.sh only2048 bin/fedfence large-only.json
    benchmarks/measure.sh only512 bin/fedfence large-only.json --aggregator-flag=--memory-budget-mib=512

| Run | Updates per server CPU second | Publish p99, ms | Revocation p99, ms | Largest aggregator, MiB |
| --- | --- | --- | --- | --- |
| The storm | 323 / 325 / 322 | 47.4 / 46.3 / 48.0 | 16.2 / 24.2 / 18.5 | 454 / 457 / 450 |
| The large model with eight small studies | 210 / 233 / 246 | 103.0 / 158.0 / 113.9 | 9.4 / 10.2 / 13.4 | 1,741 / 1,683 / 1,644 |
| The large model alone, budget 2,048 MiB | 85 / 92 / 96 | **589.8** / 134.4 / 146.4 | 15.4 / 11.9 / 14.9 | 1,676 / 1,542 / 1,607 |
| The same, budget 512 MiB | 77 / 82 / 86 | **586.8** / 138.1 / 205.4 | 11.0 / 13.4 / 11.7 | 438 / 443 / 404 |

The large model alone publishes two versions, so its p99 is its slower round. As in the [earlier series](../decisions/large-models.md), both runs of the first repeat had a round
of over 500 ms, whose cause is unknown. With the default budget, the median memory is 8% higher than in that series, and 15% higher with the small studies.
**The target of 320 updates per CPU second is still missed.**

#### Overload

    benchmarks/measure.sh LABEL bin/fedfence workloads/overload.json --server-cores 1 --connections MODE --scale N

Scale 1 offers 34,000 updates. Each repeat first searched for the peak, with the scales 0.8 to 1.2, 1.4 and 1.6, 2.8 and 3.3, and 3.8 and 4.4 side by side.
The last run of each mode ran alone, at twice the saturating scale: that repeat's best goodput divided by 17,000, rounded up to a tenth.

| Mode | Scale | Goodput | Revocation p99, ms | Aggregator's CPU seconds in 21 s | Violations, all of invariant 10 |
| --- | --- | --- | --- | --- | --- |
| Per-device | 0.8 | 27,184 / 27,192 / 27,208 | 14.0 / 14.0 / 11.8 | 17.4 / 17.1 / 16.8 | 0 / 0 / 0 |
| | 1 | 34,016 / 34,009 / 33,997 | 14.2 / 13.8 / 13.2 | 20.6 / 20.3 / 20.1 | 0 / 0 / 0 |
| | 1.2 | 39,644 / 40,800 / 40,832 | 14.6 / 14.9 / 13.3 | 20.8 / 20.9 / 20.6 | 19 / 0 / 0 |
| | 1.4 | 41,268 / 38,941 / 43,966 | 15.3 / 14.9 / 16.5 | 20.8 / 20.8 / 20.9 | 26 / 30 / 25 |
| | 1.6 | 41,412 / 39,290 / 41,413 | 16.3 / 16.2 / 16.6 | 20.9 / 20.9 / 20.9 | 33 / 35 / 32 |
| | 2.5 / 2.4 / 2.6 | 41,483 / 46,006 / 42,760 | 19.1 / 17.5 / 19.7 | 20.9 / 20.9 / 20.9 | 38 / 38 / 41 |
| Pooled | 2.8 | 95,189 / 95,179 / 95,195 | 10.0 / 10.4 / 10.8 | 17.1 / 14.4 / 16.7 | 0 / 0 / 0 |
| | 3.3 | 111,228 / 112,143 / 109,281 | 10.8 / **61.2** / **64.0** | 18.8 / 17.0 / 18.4 | 3 / 0 / 9 |
| | 3.8 | 119,671 / 128,136 / 125,641 | 11.6 / 12.7 / 11.8 | 19.9 / 19.0 / 19.8 | 24 / 3 / 14 |
| | 4.4 | 108,734 / 131,911 / 105,119 | **74.2** / **75.7** / 11.7 | 20.1 / 20.1 / 20.2 | 42 / 33 / 40 |
| | 7.1 / 7.8 / 7.4 | 102,874 / 75,748 / 100,686 | 13.4 / 15.0 / 13.0 | 20.7 / 20.7 / 20.6 | 42 / 42 / 42 |

Invariant 10 reports the rounds that selected [less than their cohort](../decisions/overload.md#method).

- **Per-device** goodput at twice the load is 100, 113 and 97% of the repeat's best lower scale. The 113% shows how much one core's speed varies between runs.
- **Pooled** goodput is 86, **57** and 80%, so **the target of 90% is still missed.** The 57% is from the repeat in which the vCPUs waited longest for the host.
- The four runs with a bold p99 missed the workload's limit of 50 ms. All were pooled, near the peak and side by side with another run. The cause was not profiled.

#### P-256

`short.json` is the output of `shorten_workload reference 65` in `variants/compare.sh`. The runs were side by side, per-device.

    benchmarks/measure.sh ed25519 bin/fedfence short.json --scale 0.5
    benchmarks/measure.sh p256 bin/fedfence short.json --scale 0.5 --key-algorithm p256

| Keys | Updates per server CPU second | Publish p99, ms | Revocation p99, ms |
| --- | --- | --- | --- |
| Ed25519 | 518 / 469 / 518 | 120.9 / 190.0 / 106.6 | 13.9 / 26.5 / 14.1 |
| P-256 | 455 / 420 / 453 | 71.9 / 102.6 / 105.6 | 14.4 / **80.8** / 15.7 |

The second P-256 run missed the workload's limit of 50 ms.

### Every workload file

At `87f95f7`, unchanged and per-device unless stated. No run had a violation.

| Machine | Files | Result |
| --- | --- | --- |
| The dedicated guests above | `reference`, `peer_comparison`, `hot_study_storm`, `large_model` | Pass |
| Another 32-vCPU guest, with `avx512ifma` | `commons`, `commons_short`, `commons_aligned --train` (pooled), `faults`, `failover`, `large_model_storm` | Pass |
| 8 cores | `smoke`, `capacity`, `overload`, `many_versions` | Pass |
| 8 cores, before their runs on 32 | `failover`, `large_model_storm`, which are sized for 32 cores | **Miss**: revocation p99 358 and 101 ms, and publish p99 1,117 ms in the first |

### Not measured again

The `baseline` commit, Flower, overload with three aggregators, and whether excess devices get a retry time.
