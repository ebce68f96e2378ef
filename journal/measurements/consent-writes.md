# Consent writes against etcd

## Problem

The target is twice etcd's puts per second at no worse p99. **Over 60 s the ledger reaches [1.8 to 2.1 times](#with-deferred-compactions)
etcd's rate**, at less than half its p99. At the rates of a real storm the replicas also cost far more than
their work: a quarter of all server CPU time on `reference.json`.

## Method

    go build -o /tmp/fedfence ./cmd/fedfence
    cd benchmarks/writes
    go run . -fedfence /tmp/fedfence -etcd PATH_TO_ETCD

Each run starts three new replicas with GOMAXPROCS 4, fsync and mutual TLS, and 1,024 closed-loop writers spread over all
three, each with its own TLS connection. The ledger gets one pre-signed revocation per request, of a distinct patient, and each receipt must end
one mandate. Every fourth patient has revoked that study before. etcd gets 256-byte puts with sequential keys and no signatures.
It is 3.7.5, built from the Go module `go.etcd.io/etcd/server/v3` (conda-forge offered only 3.4.16).

## Sustained for 60 s

Two alternating pairs, not three, at commit `8d5eccb`, with 2.4 and 2.2 million patients. Servers and writers shared 12 vCPUs of a busy guest,
whose load average reached 330 during the first pair and was near 30 during the second.

| System | Writes/s | p50 ms | p99 ms | CPU µs per write, three servers |
| --- | --- | --- | --- | --- |
| Ledger | 20,283 / 22,530 | 48.7 / 44.2 | 95.4 / 80.7 | 360 / 384 |
| etcd | 13,477 / 14,269 | 65.5 / 61.4 | 199.0 / 186.5 | 492 / 520 |

The profile of a short run is flat: 35% connections, HTTP and proposing, 21% apply, 16% signatures, 15% flushes and compactions.
Designs tried on the same 12 vCPUs, one run of 250,000 writes each:

| Design | Writes/s | p99 ms | CPU µs per write |
| --- | --- | --- | --- |
| Unchanged, first and last | 28,082 / 26,971 | 66 / 68 | 310 / 335 |
| Every signature joins a batch, after a yield | 30,137 | 62 | 298 |
| Also 1 ms between partial batches | 28,008 | 65 | 309 |
| GOGC=400 | 29,024 | 65 | 301 |
| Memtables of 64 MiB, 192 MiB more cache, level 0 compaction threshold 8 | 33,163 | 66 | 247 |
| All of those | 32,786 | 55 | 255 |
| One [gateway](../decisions/gateways.md), and GOMAXPROCS 3 for each of the four | 11,517 | 166 | 467 |

None was kept. In three more alternating runs on 4 vCPUs, neither the first three changes nor a level 0 threshold of 12 alone gained more than the noise.
The larger memtables gain 20%, but cost every replica that memory, and a run of 8 s ends before the compactions that they defer. The next section has longer runs.
A gateway is a fourth copy to apply, so it helps only with further cores.

## With spare cores for the writers

On an idle 32-vCPU guest, after the move to [the poller](../decisions/replica-wakeups.md#the-transport). Two alternating pairs of 60 s, not three, with 2.3 million patients: 1.52 and 1.63 times etcd's rate.

| System | Writes/s | p50 ms | p99 ms | CPU µs per write, three servers |
| --- | --- | --- | --- | --- |
| Ledger | 32,936 / 35,614 | 30.2 / 28.0 | 55.1 / 51.1 | 319 / 291 |
| etcd | 21,706 / 21,848 | 38.8 / 38.7 | 130.7 / 134.2 | 442 / 440 |

## Storage settings

    go test ./internal/ledger/statemachine -run NONE -bench SustainedWrites -benchtime 1x

One replica's state machine with a million patients, with the switches of [a patch](../variants/pebble-options.patch). Two blocks of five ran side by side, once each.

| Setting | CPU µs per grant | CPU µs per revocation | Serial µs per revocation |
| --- | --- | --- | --- |
| **Unchanged** | 27.4, 27.6 | 35.4, 35.7 | 18.1, 18.5 |
| Records in their own table files | 28.4 | 35.6 | 18.3 |
| That, and memtables of 64 MiB | 25.4 | 30.7 | 20.7 |
| Level 0 compaction threshold 24 | 22.2 | 38.1 | 20.5 |
| Threshold 12 | 23.6 | 34.5 | 18.4 |
| Threshold 12, and records in their own files | 23.2 | 32.8 | 18.3 |
| That, and a base level of 512 MiB | 21.6 | 33.8 | 20.0 |
| Threshold 12, and no compression | 23.7 | 33.8 | 18.9 |
| Threshold 12, and memtables of 8 MiB | 25.7 | 36.0 | 18.7 |

None was kept. The best saves 5 of a replica's 90 µs per write, and slows the serial apply. A higher threshold also makes every audit read more files.
A revocation writes rows under random keys, which every level rewrites, so a large gain needs another stored format.

## With deferred compactions

[Later pairs](fourth-measurements.md#against-etcd) on a machine without other load gave 2.0 to 2.1 times.

Six alternating pairs at `5b58579`, after the changes for [storms](../decisions/storm-storage.md), with 1.5 or 1.7 million patients. Servers and writers shared 8 vCPUs.
Other jobs used the guest's other vCPUs and its disk, at load averages of 26 to 96.

| Ledger: writes/s | p99 ms | CPU µs per write | etcd: writes/s | p99 ms | CPU µs per write | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 20,595 | 107 | 282 | 11,412 | 238 | 468 | 1.8 |
| 20,113 | 97 | 306 | 6,033 | 400 | 841 | 3.3 |
| 16,288 | 118 | 365 | 6,944 | 346 | 767 | 2.3 |
| 17,419 | 106 | 361 | 7,004 | 341 | 783 | 2.5 |
| 25,504 | 82 | 250 | 6,704 | 371 | 799 | 3.8 |
| 13,217 | 143 | 415 | 5,247 | 458 | 918 | 2.5 |

Only in the first pair did etcd cost about what it does on an idle guest, so the higher ratios prove nothing. An earlier pair, at `7239929`, had 1.7.
The ledger may defer compactions beyond the end of such a run. They took 14% of its CPU time before these changes.
The profile now has 54% connections and handlers, of which 14 points are signatures, and 27% apply, of which 13 points are the memtable.

## The earlier method

The sections below used runs of 2 to 4 s with only first revocations, at a load average near 14. etcd had no TLS, and one connection per member.

The writers first used net/http and Connect. They now encode the same requests themselves, which left the
rate unchanged (28,694 and 29,710) and keeps the generator from becoming the limit.

## The lookup for a repeated write

| Variant | Writes/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| etcd | 43,569 / 43,597 / 42,203 | 23.1 / 22.8 / 23.3 | 44.8 / 45.2 / 48.3 |
| Ledger, a lookup for every revocation | 26,966 / 28,907 / 29,066 | 36.2 / 34.1 / 33.6 | 74.8 / 69.1 / 71.6 |
| **Ledger, no lookup for a first revocation** | 33,523 / 32,503 / 35,256 | 28.4 / 29.7 / 27.4 | 67.8 / 70.5 / 58.2 |

The serial apply read Pebble for every revocation, to detect a repeated one. A revocation can be a repetition only
if the patient has an earlier revocation that names the same study. The patient table keeps that flag in existing
padding, and rebuilds it from the history at a start. The median rate rose by 16%. The benchmark has only first
revocations; a patient's later revocations of a study still pay for the lookup.

A second alternating series, during a concurrent build. Every row has the lookup for every revocation.
Neither change was combined with the choice above, and the memory cost of GOGC=400 was not measured.

| Variant | Writes/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Unchanged | 27,144 / 27,191 / 30,031 | 36.7 / 36.3 / 32.3 | 75.6 / 73.9 / 64.4 |
| GOGC=400 | 29,428 / 28,994 / 29,272 | 33.5 / 33.7 / 33.1 | 69.2 / 74.4 / 71.0 |
| Two signature verification slots instead of one | 27,020 / 26,590 / 25,914 | 36.8 / 38.1 / 38.1 | 76.4 / 75.6 / 84.4 |

## The highest rate

A profile showed 277 µs per write over the three replicas: 21% kernel, 16% apply, 16% compaction, 13% signatures and 8% reading the
patient's key. Runs of 200,000 writes on 20 vCPUs of a loaded guest; rows in one block ran alternately.

| Change | Before, writes/s | After, writes/s | Decision |
| --- | --- | --- | --- |
| A fast path without net/http for `Write` and `GetAudit`, with raw socket calls | 29,710 | 36,336 | Kept |
| Current keys in memory, about 75 bytes per patient | 36,336 | 41,079, 41,442, 44,392, in later runs | Kept |
| [Signatures in vector lanes](../decisions/signature-lanes.md) | 45,560 | 43,033, 47,653 | Kept for the aggregators |
| Yield between verification batches, so that they fill | 42,850 | 45,365 | Kept |
| Records in their own table files, and inserted as one run | 41,442, 44,392 | 42,305, 44,082 | Dropped |
| Also no compression, and half as many level 0 compactions | 42,305, 44,082 | 38,125, 43,341 | Dropped |
| Also GOGC=400 | 42,305, 44,082 | 43,513, 42,889 | Dropped |

Two final series, the systems alternating:

| System | Writes/s | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Before these changes | 29,398 / 30,728 / 29,588 | 33.4 / 31.9 / 33.7 | 66.3 / 64.2 / 64.2 |
| Ledger, first series | 33,969 / 46,328 / 45,302 | 28.0 / 21.5 / 22.0 | 66.1 / 40.5 / 39.1 |
| etcd, first series | 31,735 / 35,083 / 35,907 | 30.2 / 27.1 / 26.6 | 72.1 / 61.8 / 59.9 |
| Ledger, second series | 47,840 / 35,166 / 45,935 | 20.8 / 25.4 / 21.7 | 38.4 / 92.1 / 40.9 |
| etcd, second series | 35,552 / 31,979 / 35,926 | 27.1 / 29.6 / 26.6 | 61.3 / 76.5 / 60.5 |

The leader is the limit, at 3.6 of its 4 cores. No single cost dominates ([roofline](roofline.md)): each write has its own
TLS record and two system calls, where etcd's writers share one connection per member without TLS, and each replica writes four rows where etcd writes one.

## The cost at a storm's rate

270 revocations and 47 audits a second, each on a new connection, for 15 s. The variants of one block ran side by side.
The profile was flat: 29% scheduler and monitor thread, 13% handshakes, 13% messages, 12% log writes and 8% apply.

| Variant | CPU seconds of three replicas | Revocation p50, p99 ms | Decision |
| --- | --- | --- | --- |
| net/http | 27.3 | 7.7, 12.6 | |
| Fast path, keys in memory, one send per response | 23.6 | 7.0, 11.4 | Kept |
| **Also socket calls that do not wake the runtime's monitor thread** | 22.0 | 6.9, 11.7 | Kept |
| | | | |
| The same, second block | 19.7 | 6.4, 11.1 | |
| GOMAXPROCS 2 | 17.9 | 6.4, 11.3 | No reserve for a compaction or a peak |
| GOMAXPROCS 1 | 15.7 | 6.7, 31.5 | Misses the p99 target of 15 ms |
| Timer slack of 2 ms on the monitor thread | 17.1 | 6.4, 12.2 | Needs CAP_SYS_NICE, and a guess at the thread's ID |
| | | | |
| The same, third block | 20.0 | 6.5, 11.9 | |
| Timer slack of 0.3 ms on all threads | 18.6 | 6.6, 17.2 | Misses the p99 target |
| Timer slack of 1 ms on all threads | 17.3 | 6.8, 18.5 | The same |
| | | | |
| Entries at least 4, 5, 6, 7 ms apart | 19.9, 18.9, 18.5, 17.6 | p50 6.5, 7.3, 7.9, 8.5 | 4 ms stays: each step gains about 1% of the main number |

Not tried: sending entries at once only to the followers that a majority needs, and to the others with the next heartbeat. It would save
up to a third of the log writes, but reads flush those messages anyway, and a commit would lose the choice of the faster follower.

## A burst of connections

30,000 revocations in 4 s, each on a new connection, with a client timeout of 1 s. Handshakes queued ahead of Raft and of the
writes in progress, every client timed out, and their retries kept the replicas saturated for good. Handshakes now take
at most half the cores, the newest first. One run each:

| Cores per replica | Variant | Acknowledged within 42 s | p99 |
| --- | --- | --- | --- |
| 4 | net/http | all | 76 ms |
| 4 | Fast path and limit | all | 78 ms |
| 2 | net/http | 10,416 | 41 s |
| 2 | Fast path and limit | all | 95 ms |
| 1 | Fast path | 2,383 | 42 s |
| 1 | Fast path and limit | 3,194 | 42 s |
| 1 | Also a yield after taking the slot | all | 10.5 s |

On one core the limit alone did nothing: a handshake ran to its end before the next could queue.
