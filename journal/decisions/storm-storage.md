# What a storm costs every replica

## Problem

At [ten times the Commons](../measurements/third-measurements.md#separate-machines), each gateway spent 20% of its CPU time on flushes and compactions, 15% on apply,
and 8% on the reads of audits. More gateways do not divide the first two. The leader peaked at 6.003 GB, against a limit of 6.

## Compactions

A variant of `BenchmarkSustainedWrites` built one state machine with 4 million patients and 6.4 million mandates. A million patients then revoked
everything, with one audit per ten revocations, and a flush after each 8 MiB of commands. The rows ran side by side on 8 idle cores, once each.
All have the cheaper reads below. Each row includes the ones above it, and the figures are per revocation.

| Change | CPU µs during the storm | With the compactions after it | Bytes written |
| --- | --- | --- | --- |
| None | 98 | 99 | 2,588 |
| No compactions for dense tombstones | 83 | 86 | 2,085 |
| Larger files, and a new file at the first record | 84 | 87 | 2,086 |
| Compactions wait during the storm | 54 | 76 | 1,508 |
| Memtables of 32 MiB, and a base level of 128 MiB | 56 | 66 | 732 |

The third row gains nothing alone. It keeps an audit's records out of the key ranges of the waiting files.
The larger memtables halve the flushes, but slow the serial apply from 30.4 to 32.5 µs.
In the last row, 103 files that held only records stayed in level 0. **The final settings** write two files per flush, and keep the base level at 64 MiB.
With them, 20 million patients and 1.6 million revocations had 61 µs, 79 µs and 1,131 bytes. The serial apply took 32 µs and an audit 225 µs.
That process, without Raft and connections, had reached 4.7 GB when it was sampled during the storm.

Compactions wait while more than 2,000 commands arrive per second, for at most 32 flushes. That is about 1.7 million revocations.
A longer storm pays the amortized cost in the middle column.

| Rejected | Result |
| --- | --- |
| A level 0 threshold of 16, a base level of 512 MiB, and files per table | 1,993 bytes against 2,865: each compaction of level 0 rewrote the large base level |
| Huge pages for the memtables, and also for the Go heap | 58 and 53 µs against 61. The first needs a glibc setting at start, and collapsing 860 MiB took 7 s |
| Fewer random keys: write IDs beside the history, and mandates deleted in sorted batches | Not built. The memtable is half of apply, and each saves an estimated 4% of a saturated replica, for a new stored format |

## Reads

A patient's links in memory are their whole history until one study has a second event. An audit then scans no history, and it takes the patient's key and the
last restore from memory too. Its reads fell from 435 to 168 CPU µs, at 5 million patients on a loaded machine, in one run each.

Apply read the database for each revocation after a patient's first. An 8-bit Bloom filter, in the padding of each link, avoids about 95% of those reads by calculation.
After a restart it matches every write for a study that the patient had revoked before.

## Messages

A gateway now forwards requests at most every 3 ms. Three simultaneous pairs, with one gateway, pooled connections, and 1,500 revocations a second for 20 s:

| Forwarding | Leader's CPU seconds | Revocation p99, ms |
| --- | --- | --- |
| At once | 7.0 / 6.5 / 6.4 | 17.4 / 16.1 / 16.5 |
| **Every 3 ms** | 6.0 / 5.5 / 5.4 | 19.3 / 17.6 / 18.6 |

A batch skips the 8 ms between entries at 1.5 KiB per member, instead of at 4 KiB. With six gateways and 6,000 revocations a second, all replicas used 35.7 CPU seconds
against 42.4, and the p99 was 30 ms against 26. That is one pair. **In all later runs the 8 cores, which the generators shared, saturated with either setting**, and the p99 was 0.2 to 51 s.
Pooled clients then opened about three connections per write, which kept the generators saturated. That is not fixed.

## Memory

A gateway never leads, so it no longer keeps up to 512 MiB of log for an absent voter. The collection target now falls to 12% at 4 GiB, instead of 25% at 2 GiB.
By calculation that saves the leader 0.55 GB.

## The replicas on `reference.json`

Their rise from 101 to 110 CPU seconds fits the 8,230 calls with which the benchmark's devices now read their mandates. Timer slack is still in effect.
A third of that storm, at its rate, had a flat profile in `perf`:

| Work | Share |
| --- | --- |
| Handlers, with HTTP and Connect | 19% |
| Scheduler and monitor thread | 17% |
| Handshakes | 16% |
| Messages between replicas | 15% |
| Apply | 8% |
| Log writes | 7% |
| Accepting and closing | 6% |

**The goal of 65 s is missed, and none of the changes above helps here.** Three alternating series at `--scale 0.4`, on 8 cores beside another load:

| Variant | Replicas' CPU seconds | Revocation p50, ms | p99, ms |
| --- | --- | --- | --- |
| Before | 30.3 / 27.8 / 29.8 | 12.9 / 12.5 / 13.2 | 30 / 34 / 34 |
| These changes, with voters forwarding every 3 ms too | 30.3 / 27.4 / 31.3 | 14.0 / 12.4 / 14.8 | 35 / 26 / 50 |
| Also entries 14 ms apart | 29.3 / 26.3 / 28.2 | 15.9 / 16.9 / 16.1 | 34 / 39 / 36 |

Voters therefore forward at once, and entries stay 8 ms apart.
