# The replica's loop

## Problem

A replica's call cost 2.4 to 3 ms of CPU time, against a limit of 0.55, and the goal was 1.5. At 350 calls a second the leader's threads slept 3,800 times a second, and each follower's 2,500 times.
At the other end, apply was serial, and half busy at 15,000 revocations a second.

| Share of `perf`, on [`replica-storm.json`](../variants/replica-storm.json) | Before, % | With the three changes below, % |
| --- | --- | --- |
| Scheduler and monitor thread | 18.5 | 11.1 |
| Log writes | 10.7 | 8.1 |
| Messages between replicas | 14.6 | 14.6 |
| Apply's goroutine | 8.4 | 5.4 |
| Handshakes and patients' handlers | 33.4 | 42.4 |

Ticks were 0.7%. Heartbeats, probes and clock samples are an estimated eighth of the messages, so they stay as they are: longer intervals [lost leaders](group-commit.md#sending-only-to-a-quorum) on saturated links.

## One processor

Running the stages on one goroutine [gained 4%](group-commit.md), and lets a stalled disk stop the heartbeats. With GOMAXPROCS 1 the Go scheduler is that loop, handlers included, and the runtime still takes the processor from a blocked sync.
The replicas' CPU seconds and the revocation p99, side by side on a shared machine:

| Variant | `replica-storm.json`, two runs | p99, ms |
| --- | --- | --- |
| Four processors | 20.5, 21.4 | 106, 23 |
| Always one | 16.5, 17.4 | 473, 88 |
| Also yielding before the log write, so that followers get the entry first | 16.4, 17.4 | 510, 82 |

| Variant | A short form of `steady.json`, three runs that saturated 32 cores together | p99, ms |
| --- | --- | --- |
| Four processors | 40.1, 39.8, 38.1 | 111, 29, 49 |
| Entries 12 ms apart instead of 8, and a slow follower 50 ms behind instead of 20 | 38.5, 37.4, 35.4 | 81, 32, 51 |
| A governor that only watches utilization, and the same 50 ms | 32.2, 30.6, 29.4 | 283, 47, 107 |
| Both | 30.1, 29.1, 28.0 | 230, 50, 83 |

All runs of the second table had short cohorts, because that form left too few patients. Spacing gains 6% by itself, and costs 2 to 3 ms at the median.
One processor gains about 20%, and **doubles the tail on a busy machine**. A single thread that loses its core stops everything, and a goroutine in a series of short system calls keeps the processor while utilization looks low.
So the governor also takes all cores for 500 ms whenever its own timer is 5 ms late, and before a flush, a compaction or the staging of a model.

With that governor, on `replica-storm.json`, side by side on a machine with a load near 45:

| Variant | Replicas' CPU seconds | Revocation p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before, at a slightly earlier commit | 25.0, 28.2 | 10.8, 11.5 | 27, 25 |
| **Spacing and the write queue** | 22.2, 24.8 | 12.7, 13.6 | 26, 29 |
| Also `ledger --adjust-cores` | 19.1, 21.7 | 13.5, 14.5 | 38, 30 |

**The goal of half the cost is missed:** a call costs 12% less by default, and 23% less with the governor. **That governor was off by default**, because no run on an idle machine showed that it keeps the p99 of `reference.json` within 25 ms.
One pair of that workload ran at a load of 230, and both runs failed. The governor then kept its cores, and saved 2%.

## Apply

An entry's rows now go to [a queue](../../internal/ledger/writequeue/writequeue.go), and its results return at once. Another goroutine inserts them from 16 KiB, and below that the next read does.
A snapshot takes its turn in the queue, so an audit stops no entry. The lookup for a repeated write bypasses the queue unless that has the write. The stored format is unchanged.
Apply also no longer hashes every signed write to look for rejections that only 1716145b stores, which was 5% of it.

`BenchmarkSustainedWrites` with 400,000 patients and 4 processors, in three simultaneous pairs on a shared machine. The times include building each command.

| µs per command | Before | After |
| --- | --- | --- |
| Serial, revocation | 19.8, 19.5, 20.2 | 11.0, 10.5, 9.0 |
| Serial, grant | 22.2, 20.9, 19.7 | 13.8, 11.9, 11.2 |
| CPU time with compactions, revocation | 33.0, 36.2, 33.9 | 35.7, 35.4, 31.9 |

The serial limit doubles, to about 100,000 revocations a second, for the same CPU time. No cluster ran with 20 million patients, or against etcd, after this change.

| Rejected without a measurement | Why |
| --- | --- |
| Inserting one entry's rows on several goroutines | A flush between them would store half an entry |
| Charging a manifest in the background | Retirements and `privacy_budgets_spent` depend on the charges, and are part of the same record |

**A publication still holds up revocations.** With 42,000 contributors, its round took 2.2 ms of apply on a loaded machine: 1.2 for charges and 0.45 for the fence. Turn counts are one row.
At ten times the Commons that is about 20 ms once in 45 s, and 8 ms once in 9 s, which touches 0.15% of the writes. Charges now run in blocks of indexes, whose gain was not measured.

## Reads between sites

A read waited for the quorum round in progress and then for its own. Rounds now overlap from 12 ms apart, so near replicas send no more messages than before.

## Not tried

Sending patients' calls only to the leader at low load would end the forwarding, about 400 of 900 messages a second by estimate. A device's first contact cannot know the leader.

## Second attempt at half the cost

**The goal is missed again.** A patient's own connection and signature are more than half of a storm's profile, so half is out of reach of anything behind them: see [the roofline](../measurements/roofline.md#one-consent-write).

[`replica-reference.json`](../variants/replica-reference.json) has the studies and the call rates of `reference.json`, with small cohorts, some of which are too small to publish. The [switches](../variants/replica-governor.patch) are environment variables.
The rows of a block ran side by side, once, on 8 vCPUs each of an otherwise idle guest. Its speed changed by up to 40% between blocks, and the generators lagged in all but the second, so only that has a usable p99.

| Variant | Replicas' CPU s | Aggregators' | Revocation p50, p99, ms | Decision |
| --- | --- | --- | --- | --- |
| Before | 60.5 | 27.2 | | |
| Consent streams on demand, and periodic tasks at shared times | 58.6 | 24.4 | | **Kept** |
| Also the earlier governor | 49.8 | 24.9 | | |
| Also batches timed from their first proposal | 49.1 | 25.0 | p50 2 ms higher | **Kept**, for lower rates, where it was not measured |
| | | | | |
| All of those, and huge pages. One core below a utilization of 0.5 | 38.4 | 20.9 | 14.4, 30.7 | |
| One core below 0.35 | 40.9 | 20.9 | 13.6, 26.4 | |
| One core below 0.7 | 38.3 | 20.7 | 14.7, 61.5, with some lag | |
| Below 0.5, and an interval that shrinks from 14 to 10 ms with the batch | 38.3 | 20.4 | 13.5, 25.8 | Dropped: the same CPU time |
| | | | | |
| As the first row of the second block | 41.5 | 22.3 | | |
| Voters forward requests 3 ms apart, as gateways do | 41.0 | 22.1 | | Dropped |
| Huge pages for Pebble too, with `glibc.malloc.hugetlb` | 41.0 | 22.6 | | Dropped |
| All cores for the staging of every model, not only of large ones | 40.9 | 22.4 | | **Kept** |
| | | | | |
| Before | 70.3 | 29.8 | | |
| Everything but the governor | 66.1 | 27.5 | | |
| With the governor | 53.2 | 27.4 | | |

The full `reference.json`, one run each on that guest:

| Variant | Replicas' CPU s | Aggregators' | Revocation p99, ms | Publish p99, ms |
| --- | --- | --- | --- | --- |
| Without the governor | 103.0 | 268.7 | 21.4 | 66 |
| One core below 0.5, also while small models are staged | 107.1 | 300.6 | 34.4 | 134 |

Against the aggregators, which were the same in both, one core saves only 7% there, and breaks both limits. **The governor, which [stays off](#why---adjust-cores-is-off), now keeps one core only below a utilization of 0.2, and takes all from 0.35.**
It thus serves the hours between storms. Why one core lengthens the tail was not traced. A garbage collection is a suspect, because GOMAXPROCS cannot change during one.

With three revocations a second, the replicas used 5.0 CPU seconds in 30 s before and 3.1 after, in runs at different times on a busy guest. Their profiles after the start had 0.15 and 0.11 cores.
Heartbeats, probes and their wakeups are more than half of the rest.

**Consent streams** sent changes every 40 ms, which was 5% of a storm's profile. A view needs them only to reach the position of its heartbeat, and when a round closes, so those two events now release a message.

**Huge pages** for the code and the heap saved 7% in each of two simultaneous pairs on a busy guest, and about 3% on the idle one.

| Also tried, on a busy guest | Result |
| --- | --- |
| Copying the code to anonymous huge pages, with or without collapsing the heap | 5 and 13% more CPU time. Not kept. The kept variant collapses the file's own pages, which processes share |
| Serving patients every 12 ms on one core, at 525 calls a second | 6% less, and twice the p99. A handshake's share did not fall: **the guess that cold caches are its cost was wrong** |

| Rejected from the profile | Why |
| --- | --- |
| `Write` without Connect | At most 3%, for a second path through the guard |
| One sync per append | 3%. A damaged last record would again look like a torn write |
| Heartbeat responses that wait for the append's response | 1%, and a read would wait for the follower's disk |
| Checking a command's fields without reflection | 1.2%, for a special case in a rule that all replicas must apply alike |
| Asynchronous log writes with Linux AIO | It moves CPU time to the kernel's threads, and a submission can still block |

Failover is unchanged. `failover.json --scale 0.15`, side by side on a busy guest, had a longest write of 0.52 s with the earlier governor against 0.50 s at 1716145b.
With the governor on, `benchmarks/writes` had 17,450 and 14,233 writes a second against 6,514 and 6,967 for etcd 3.4.16, in alternating runs of only 12 s, with servers and writers on 5 vCPUs of a busy guest.
One run of `reference.json --scale 0.6` at `a849ea0c`, on 16 vCPUs beside other runs, had a revocation p99 of 23.2 ms and a publish p99 of 110 ms, and the replicas used 262 µs per update.

One run of the promise check with three replicas, at load averages up to 570, **failed**. It had no violation of the fence or of linearizability, but two writes of 16 s, 25 gaps in publications during faults and one wrong turn update, none of which was traced.
Its other violations were in audits, whose last contribution time the checker did not yet expect.

## Independent test

A model that wrote none of the write queue read every use of the database, and found no loss. The identity lookup reads rows that no entry deletes or replaces, and the indexer and the archiver write only what they have read through the queue.
It added tests of a repetition whose record is still queued, of a flush, a checkpoint and a crash with a non-empty queue, and of a full disk, which blocks the writer at 1 MiB and loses no batch. All passed at once.

## Independent test of the log's limit and of paced streams

The tester was a model. In the simulation, with links of a limited rate, [a full log outlasted the hold](../bugs/full-log-outlasts-hold.md).
The rest was only read. Holds still apply as a proposal enters the log, and `Publish` is checked as it is applied, so neither depends on the limit.
A view keeps each heartbeat until the stream reaches its position, so a message that waits 300 ms shortens its freshness and never extends it.

## Why `--adjust-cores` is off

It was the default for a short time, with the thresholds above. These are consecutive runs of `reference.json` at full scale, at `3a49dacf`, on an otherwise idle Intel guest with 32 cores.

| `--adjust-cores` | Updates per CPU second | Replicas, s | Revocation p99 and maximum, ms | Publish p99, ms | Result |
| --- | --- | --- | --- | --- | --- |
| On | 1,060 | 101.3 | 22.3, 126 | 89 | Passes |
| Off | 1,081 | 103.8 | 18.9, 32 | 79 | Passes |
| On | 1,018 | 108.1 | 67.6, 177 | 108 | Misses the revocation p99 |

The saving is within the noise, and the tail is not. The generators of the third run lagged by 7 ms against 2, so the host may have contributed to it.
