# Aligning a device's studies

## Problem

About 60% of an aggregator's time goes to opening and closing connections, and a patient has about two mandates. Each study had its own queue,
so a device's turns met only by chance. A kept connection also takes a descriptor, and three aggregators have 57,000.

## Designs

Thousands of handshakes in a simulation without revocations, standby or duplicates (`variants/connection-models.patch`). The workloads have 810 and 3,320 thousand selections.

| Design | `reference.json` | `commons.json` | The same without a descriptor limit |
| --- | --- | --- | --- |
| Independent queues | 622 | 4,653 | 2,506 |
| A keyed offset within the window, in any round | 618 | 4,663 | 2,498 |
| The same round, at a random time | 491 | 4,394 | 1,906 |
| The same round and the keyed offset | 486 | 4,423 | 1,882 |
| **The same round, in the order of the preferred times** | 462 | 4,198 | 1,785 |

The offset was the first guess, and gains nothing: a device already keeps its connection for half a round.

Starting all queues in one keyed order would have given the same benchmark figure, because a run lasts about one rotation. It was not built:
queues with different rotations drift apart, so a real exchange would gain nothing. Instead each millisecond has a rank, the bit reversal of the time plus the device's phase.
A study takes the lowest ranks, so a longer rotation's turns are a subset of a shorter one's, at any time. Survey statistics calls this coordinated sampling.

## Cost in fairness and privacy

The simulation of `internal/aggregation/schedule`, for 60 rounds from unaligned queues. Shared is the part of a second study's turns, with a rotation 10% longer,
that fall in a round of the first, in the last ten rounds. Each cell has the queue alone, and then alignment.

| Patients, cohort, availability | Shared | Mean turns | Their standard deviation | Check-ins per selection |
| --- | --- | --- | --- | --- |
| 4,200, 2,000, 1 | 0.50, 0.97 | 28.6 | 1.21, 0.83 | 1.025, 1.032 |
| 6,600, 2,000, 1 | 0.31, 0.97 | 18.2 | 0.89, 0.77 | 1.025, 1.032 |
| 12,000, 1,000, 1 | 0.08, 0.79 | 5.0 | 0.18, 0.67 | 1.041, 1.060 |
| 8,000, 1,500, 0.6 | 0.50, 0.82 | 11.3 | 1.21, 1.57 | 1.115, 1.116 |

- The second row shared 0.53 in its first ten rounds and 0.94 in the next. **A benchmark starts in the aligned state**, which a real study reaches after three or more rotations.
- Polling devices got 1.00 and 0.98 times the others' share, at availabilities of 1 and 0.6.
- Sending a displaced patient to the first vacancy gave extra turns: the third row's deviation was 1.37. It now takes the nearest vacancy.
- With a whole cohort preferring each round, a surplus of 5% was rebooked in every round and never shrank. With 97%, the second row's deviation was 1.06. It is 99%.
- Aligning a patient's first booking too converged sooner, but prolonged the double booking after a loss of all schedules.
- A phase from the key of each check-in would let a patient choose the nearest turn among eight devices. The booking stores the first.
- Manifests reveal a mandate's phase. A continuous phase would link one patient's mandate indexes across studies. There are 255, and a study with fewer than 16 patients for each ignores them.

## Which connections to keep

The same simulation, aligned.

| Policy | `reference.json` | `commons.json` |
| --- | --- | --- |
| Close after every response above 90% of the limit | 462 | 4,198 |
| The same at 97% | 462 | 4,101 |
| **Above 90%, keep the shortest idle times, which devices announce** | 462 | 3,369 |
| The same, estimating uploads from their deadlines instead of their count | 462 | 3,376 |
| The chosen policy, and devices wait a whole round instead of half | 459 | 3,369 |
| The same with five rounds | 596, or 353 without a limit | |

## Result

`reference.json` at `c164594`, side by side on an otherwise idle 32-vCPU guest, one run each. Both met their expectations.

| | Updates per server CPU second | Aggregators, s | Full, resumed and declined handshakes, thousands | Check-ins refused as surplus, thousands |
| --- | --- | --- | --- | --- |
| Alignment disabled | 939 | 364 | 370, 311, 238 | 68 |
| **Aligned** | 1,049 | 317 | 361, 146, 277 | 25 |

Before a request waited for a connection that another study was using, an aligned run had 373 and 168 thousand handshakes: the wait removes 6%.
Pipelining several check-ins was not built. It needs the keyed offset, which costs more handshakes than the order does.

Against `116244a`, at `df7ea18`, on the same guest, one run each. All met their expectations. The scaled `commons.json` has `--scale 0.14`, a quarter of all durations,
and a limit of 3,680 open files. Its two runs were side by side, and at that scale 16 of its 40 studies are too small to align.

| Workload | `116244a` | `df7ea18` | Aggregators, s | Replicas, s | Publish and revocation p99 of `df7ea18`, ms |
| --- | --- | --- | --- | --- | --- |
| `reference.json` | 734 | 1,080 | 468, 297 | 114, 95 | 51, 12.8 |
| Scaled `commons.json` | 554 | 619 | 314, 270 | 127, 121 | 33, 12.6 |

**The targets of twice `116244a` are missed, with 1.47 and 1.12. So is 0.85 of the floor, with 0.54:** the floor's devices are aligned too, and it rose from 1,428 to 2,001.

Side by side on a loaded guest, one run each:

- P-256 keys gave 836 against 918, or 0.91, on 95 s of `reference.json --scale 0.6`.
- On 145 s of the scaled `commons.json`, the announced idle times alone reduced handshakes from 495,000 to 413,000, and the aggregators' time from 210 to 193 s.
  Both runs missed revocation p99, with 59 and 57 ms.

A first attempt ran three copies of `commons.json --scale 0.25` at once, one of them `116244a`. That saturated the 32 vCPUs: the generators lagged by over 20 s, and all three failed.

## Why it was removed

The limit of 255 phases protected nothing. A device that is offline at a shared turn is missing from both studies' manifests, so the missed
turns form a fingerprint. A researcher with two studies, who knows a patient's mandate in one, then finds that patient in the other.

`variants/linkage.py` models 4,080 patients in two studies of equal rotation, with 35 turns and an availability of 0.7. It links each mandate to the one
with the most similar missed turns. The table has the share linked correctly, from one seed.

| Correlation time of being online, in rotations | Dropout | Independent queues | Aligned, 4 phases | Aligned, 255 phases |
| --- | --- | --- | --- | --- |
| 0.1 | 0.3 | 0.7% | 22% | 75% |
| 1 | 0.3 | 4.7% | 23% | 72% |
| 10 | 0.3 | 2.2% | 7% | 49% |
| 0.1 | 0 | 9% | 100% | 100% |
| 1 | 0 | 59% | 100% | 100% |
| 10 | 0 | 20% | 46% | 79% |

Fewer phases do not close the leak, so the exchange kept independent queues, and gave up the gain above. Those leak too, when devices rarely drop out.
Shared connections and the idle header stayed. The design returned with [sessions](sessions.md), once researchers no longer saw manifests.
