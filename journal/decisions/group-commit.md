# Group commit

## Problem

Consent writes arrive at hundreds per second, and replica CPU time counts in the main number. The first
design proposed a batch as soon as the leader's previous fsync ended. An fsync takes well under a
millisecond here, so nearly every write had its own entry. A profile at 300 writes per second showed no
hot spot: 25% log writes, 11% apply, and the rest messages and wakeups. The cost is per entry and per message.

## Options

`BenchmarkCPUAtRate`: three replicas in one process, GOMAXPROCS 4, real disk, mutual TLS on loopback.
Three runs of 2 s, the variants side by side. The 32-vCPU guest had a load average near 47, so compare
only within the table. CPU is milliseconds per second for all three replicas.

| Variant | CPU at 300/s | CPU at 2,000/s | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| Propose after each fsync | 833-854 | 2,223-2,306 | 1.7-2.6 | 3.7-15.7 |
| Small batches at least 4 ms apart | 767-820 | 1,080-1,248 | 4.5-5.6 | 7.6-12.0 |
| **The same, and commit-only appends wait for the next envelope** | 702-720 | 1,028-1,232 | 4.5-5.5 | 7.9-15.1 |
| The same, with segments zeroed in 4 KiB instead of 256 KiB writes | 692-698 | 1,021-1,204 | 4.7-5.7 | 8.0-13.1 |

Deferring the commit-only appends without pacing was lost in the noise of an earlier, sequential
comparison: 655-824 against 657-913 at 300 per second.

## Choice

Pacing and deferral. They cost 3 ms of median latency, and a follower may learn of a commit one heartbeat
(50 ms) late while the leader is busy. Reads are not delayed, since their response carries the deferred
append. A sequential writer and a batch of 4 KiB or more are not paced. The smaller zeroing writes gained
2%, within the variation, and were dropped.

An idle replica uses 23-26 ms of CPU per second, nearly all for about 100 heartbeats and probes that it sends
or receives. Heartbeats every 100 ms would cut that, but leave only three within an election timeout; not tried.

At saturation the limit is the ledger's serial apply, not replication: `BenchmarkRevocations` with 1,024
writers reached 41,600 writes per second, and half of apply was the lookup for a repeated write.
A later run with pacing, on a later ledger commit and at another machine load, reached 59,400 at a p99 of 29 ms.
That is one run, and the gain is not attributed to any one change.

## Sending only to a quorum

A commit needs one follower of two, but both paid for every entry with two messages and an fsync, and for every read with two messages.
A busy leader now sends at once only to the followers that acknowledged the previous entry first. The others get up to 20 ms of
entries together. If a fast follower stalls, the next entry goes to all, so no timer is needed. A read waits for the next entry and shares its envelope,
and a follower's probe shares that of its heartbeat response. Entries of rounds are neither paced nor deferred.

`fedfence bench` with 270 revocations and 47 audits a second for 20 s, per-device, and two studies with cohorts of 50. The rows of a block
ran side by side on 12 cores of a loaded guest, twice. CPU is the seconds of three replicas, with their TLS and HTTP work.

| Variant | CPU | Revocation p50 ms | p99 ms | CPU without writes |
| --- | --- | --- | --- | --- |
| Every follower at once | 31.1, 30.6 | 8.2, 8.1 | 14.0, 13.7 | 2.6 |
| **Only a quorum at once** | 27.7, 27.1 | 8.3, 8.1 | 14.3, 14.2 | 2.1 |
| Also entries 6 ms apart | 26.4, 26.0 | 9.7, 9.6 | 16.2, 16.6 | |
| | | | | |
| Only a quorum at once | 27.7, 27.2 | 8.1, 8.4 | 13.9, 16.6 | |
| Also socket writes on the goroutine that steps the core | 27.8, 26.8 | 8.2, 8.4 | 13.4, 17.5 | 1.9 |
| Also log writes and applies on it | 26.6, 26.2 | 8.1, 8.2 | 13.9, 15.9 | |

The guess that handoffs between goroutines are the cost was wrong. Removing all three gains 4%, and lets a stalled disk or peer
stop the heartbeats. `variants/inline-replica-tasks.patch` has that design, against commit `6bffa39`.

These runs also sent idle heartbeats every 100 ms, which is part of the last column's gain. That was taken back after followers lost
their leader on saturated links: it saves at most 8 ms of CPU per second and replica. See [ledger overload](ledger-overload.md#packet-loss).

**A request still costs about 4,300 µs against a limit of 550.** In `perf`, the scheduler takes 16% and the runtime's monitor thread 13%,
handshakes 12%, handlers 12%, messages between replicas 14%, log writes 9% and apply 6%.
