# Publication latency

## Problem

On `reference.json`, the median time from round close to a readable version was 23 to 27 ms, against 17 ms at `baseline`.
On separate machines, the p99 was 1.2 s when 40 studies closed together.

## Method

A temporary patch logged each call of the coordinator. "Before" is `791d3f0`, and each variant is that commit plus the named change.
Runs had 8 vCPUs of a guest whose other cores and disk were busy. None had a violation. Times are in ms, and each figure is one run.

| Series | Workload |
| --- | --- |
| Reference | `reference.json` with all times divided by 3, for 42 s, `--scale 0.1`, per-device. About 130 rounds. |
| Aligned | `commons_aligned.json` without its fault, with 15 s rounds, for 48 s, `--scale 0.05 --link-delay 1500us`, pooled. |
| Long round | The same studies with one round of 124 s, and 1,000 revocations a second around its close. Same flags, per-device. |

## The median

| Step, at the median | `baseline`, scale 0.06 | Before, scale 0.06 | Before | Before, without the governor |
| --- | --- | --- | --- | --- |
| Deadline timer | 0 | 1 | 1 | 1 |
| Collect bitmaps | 1.1 | 2.3 | 4.1 | 1.6 |
| Collect sums | 1.3 | 1.7 | 3.9 | 1.6 |
| Compute | 0.4 | 0.4 | 0.4 | 0.4 |
| Stage, with two fsyncs | 4.6 | 4.7 | 6.9 | 5.8 |
| Publish | 3.0 | 3.0 | 3.8 | 3.7 |
| Close to readable | 14 | 16 | 24 | 20 |
| Updates per server CPU second | 283 | 472 | 577 | 506 |

The increase is in the collection, and its cause is the [governor](device-server.md): on one core, each call waits behind a batch of
device work. Spare cores cost 12% of the main number here, so the governor stays, and [batches shrink around a close](#smaller-batches-around-a-close). The reader's watch and read take 2 to 5 ms.

## Options

| Change | Series | Before | After | Decision |
| --- | --- | --- | --- | --- |
| Keep connections to all replicas and aggregators open | Long round, p50 and p99 | 324, 398 | 165, 256 | Kept |
| Create a round's directories before it closes | Aligned, staging mean and p90 | 33, 77 | 20, 43 | Kept |
| 64 staging slots instead of 8 for models up to 256 KiB | Aligned, staging mean and p90 | 33, 77 | 20, 40 | Kept |
| Stream consent changes every 2 ms instead of 40 around a close | `faults.json` for 40 s without faults, pooled: rejected first attempts of 68 | 10 | 9 | Dropped |
| Size the poller's batch by the cores in use | Reference, mean of both collections | 12.4 | 9.5 / 9.1 | Dropped, see below |

In a long round, connections to followers and other aggregators closed as idle after 60 and 90 s. Each study then dialed its own, and a
replica's handshake gate serves the newest first. Keeping them cut the first collection from 89 to 23 ms, and staging from 85 to 34 ms.

The smaller batch did not repeat its gain when alternated: 6.8 / 5.5 / 7.0 before, and 6.8 / 6.3 / 7.0 after.
The 40 ms interval was the first suspect for the median, wrongly: at most 6 of about 135 reference rounds needed a second attempt.

## Result

The three kept changes, alternated with the commit before. The reference runs also had the smaller batch.

| Series | p50 before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| Reference | 19 / 16 / 20 | 17 / 16 / 17 | 57 / 55 / 45 | 43 / 40 / 43 |
| Long round | 496 | 242 | 608 | 322 |
| Aligned | 98 / 69 | 73 / 75 | 270 / 295 | **370** / 297 |

Reference staging fell from 5.2 / 4.4 / 5.2 to 3.7 / 3.9 / 4.2 ms at the median. The aligned series shows no gain from end to end.
The run on separate machines was not repeated, so idle connections are a likely cause of its 1.2 s, and not a proven one.

## Smaller batches around a close

Dropping the smaller batch above was a mistake. At scale 0.1 a poll probably finds too few events to fill either size. At full scale, an aggregator on one core
ran batches of up to 64 sessions, and each call of a publication waited behind one. That widened the interval in which a [fault](../measurements/fault-runs.md) can catch a round.

The runs are `faults.json` for 40 s without its faults, per-device, alternating on an idle 32-vCPU guest. Each has 68 rounds. Times are in ms.

| Variant of `921528e` | Collection, mean | Close to readable, p50 | p90 | p99 | Updates per CPU second |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 9.6 / 10.0 / 8.8 | 29 / 28 / 20 | 41 / 45 / 38 | 72 / 55 / 62 | 486 / 453 / 490 |
| 4 sessions whenever the governor withholds cores | 4.7 / 4.2 / 3.8 | 17 / 19 / 15 | 26 / 30 / 30 | 34 / 42 / 37 | 462 / 457 / 491 |
| **2 sessions, from 15 ms before a close until its publication, for at most 100 ms after it** | 4.2 / 3.7 / 3.4 | 19 / 15 / 18 | 32 / 27 / 27 | 36 / 34 / 31 | 468 / 486 / 486 |
| No governor; one run on a busy guest, where unchanged gave 485 | 3.6 | 18 | 30 | 42 | 414 |

The window is kept, with 2 sessions per core in use. It also applies at saturation, and took less aggregator time than the second row in all three repeats.
Its three constants were not tuned. With 30 or more closes a second the window hardly ends, so these runs measured that cost, side by side with `87f95f7`:

| Workload | Measure | Before | After |
| --- | --- | --- | --- |
| `many_versions.json` for 30 s: 80 closes a second | Updates per CPU second | 234 / 236 | 239 / 227 |
| `overload.json --server-cores 1` divided into 128 studies, per-device, scale 1.5 | Goodput | 35,591 / 29,930 / 32,163 | 35,441 / 29,774 / 31,875 |
| The same, pooled, scale 4 | Goodput | 96,903 / 107,425 / 117,793 | 98,440 / 110,124 / 107,725 |

What remains of a first attempt is about 1 ms for the timer, 3.5 for two collections, 4 for staging and 4 for `Publish`. One round in six needs a second attempt.

## After a leader is cut off

With 30 closes a second and repeated faults, rounds that closed around a partition or pause of the leader were published 0.5 to 0.8 s later, but were readable only after 0.9 to 1.7 s.
The rest is the reader's: its watch takes up to 1.4 s to move to another replica, and a read that starts at the cut-off replica times out after 1 s.
That is not changed. A second read in parallel would hide it, but the workloads fix the timeout and the retry delay.

## Not tried

Fetching the bitmaps shortly before the deadline would save one collection, about 2 ms. It needs a call that does not close the round.
