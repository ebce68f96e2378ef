# Growth of memory and disk

## Problem

The exchange runs for years and deletes no record. Memory must not grow with the number of versions,
and an operator must know how fast the disk fills. All figures are from a shared 32-vCPU AMD EPYC guest.

## Memory

`fedfence bench workloads/many_versions.json` runs 80 studies with 1 s rounds for 420 s. One run on 8
cores published 32,806 versions with no violation, and took 458 s in all. The p99 was 60 ms from close to version
and 32 ms for a revocation. Its rounds have under 20 updates, so the on-time fraction counts none of them.

| Resident MiB after | 52 s | 135 s | 218 s | 302 s | 417 s |
| --- | --- | --- | --- | --- | --- |
| Largest aggregator | 65 | 67 | 67 | 67 | 67 |
| Largest replica | 81 | 92 | 112 | 114 | 128 |
| Go heap goal of one replica, MB | 28 | 23 | 33 | 24 | 34 |

That run preceded the changes below. Aggregators are flat, and a replica's Go heap nearly so: it drops at each log compaction. **A replica's
resident size is not flat in this run**, because Pebble's cache of 160 MiB is still filling. To see whether it stops:

| Experiment | Result |
| --- | --- |
| Real processes, 32 MiB cache, 80,832 versions | Still rising, to 138 MiB, with a Go heap goal of at most 42 MB. The guess that the cache explains everything was wrong. |
| The ledger alone with 16 readers, 32 MiB cache | 59, 78, 81 and 82 MiB of anonymous memory at 50,000 to 200,000 versions |
| The same with `MALLOC_ARENA_MAX=1` | 49, 54, 54 and 54 MiB |
| The ledger alone, the real cache | 198 MiB at 250,000 versions, where the cache has just filled |
| Real processes, 8 MiB cache, `MALLOC_ARENA_MAX=1` | 67 MiB after the log compaction at position 43,000, and 77 MiB after that at 82,000. The Go heap goal peaked at 34 and then 39 MB. |

Heap profiles and `/proc/PID/smaps` then showed four causes, all sized for millions of patients or by the history:
the block cache, glibc's arenas, two memtables of 16 MiB, and the Raft log in memory.

The cache is now 2 MiB plus 512 bytes per patient, and the flush interval 512 KiB plus 64 bytes per patient. The log
keeps 1 MiB plus 64 bytes per patient, and extends to its former bound while a member lags. Large populations keep the former cache and interval.
The effects of the cache, the interval and the log were not measured apart. The first three rows shared their cores with another run.

| Option | Resident MiB of one replica | Decision |
| --- | --- | --- |
| Those bounds, with a cache of 10 MiB | 79 at 122 s, 92 at 314 s | The Go heap is flat, but each arena grows to its own peak. |
| And one arena | 77 at 121 s, 84 at 243 s, 85 at 405 s | Rejected: 8 readers of a large ledger get 14,000 to 16,500 audits a second, against 24,500 to 25,600. Two arenas give 14,500 to 21,600. |
| And `malloc_trim` after each flush instead | 77 at 121 s, 87 at 243 s, 91 at 405 s | Kept |
| The same with a cache of 5 MiB | See below | Chosen |

The chosen build published 32,724 versions and passed, with a p99 of 141 ms from close to version, 29 ms for a revocation and 34 ms for an audit.
Other cores of the machine were busy. The former build was not run beside it, so the rise from 60 ms is not attributed.

| Resident MiB after | 61 s | 121 s | 182 s | 242 s | 303 s | 364 s | 404 s | 424 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ledger-0` | 72 | 77 | 80 | 82 | 82 | 84 | 87 | 84 |
| `ledger-1` | 70 | 77 | 79 | 82 | 81 | 83 | 84 | 84 |
| `ledger-2` | 70 | 76 | 78 | 81 | 81 | 83 | 85 | 89 |

The export begins at about 424 s. With cgo a replica still gains 2 to 5 MiB from 242 s to 404 s, and no longer run was made.
A unit test covers the log of an absent follower, whose catch-up was not timed.

**A build without cgo, as in the release archives, is flat.** At `d16981f`, the same workload lengthened to 1,500 s published 117,465 versions on its own
8-core machine, and passed with a publish p99 of 52 ms. Its consent events end at 412 s. Why its level is higher than above was not examined.

| Resident MiB after | 120 s | 420 s | 720 s | 1,021 s | 1,501 s |
| --- | --- | --- | --- | --- | --- |
| The three replicas | 122, 120, 135 | 124, 126, 134 | 123, 123, 135 | 123, 126, 134 | 124, 126, 134 |
| Largest aggregator | 188 | 188 | 188 | 188 | 189 |

| Cost | Before | After |
| --- | --- | --- |
| First audit page, 4,000 patients and 300,000 versions, p50 of two runs | 4.9, 5.9 ms | 4.7, 4.9 ms |
| Applying a version there | 211, 207 µs | 234, 205 µs |
| `BenchmarkRevocations`, 64 writers, writes a second | 21,099, 20,959, 23,078 | 20,961, 17,383, 17,223 |
| The same with 1,024 writers | 47,668, 42,181, 46,043 | 38,033, 36,619, 37,460 |

**A small population's peak write rate fell by about 18%.** That benchmark has one patient per writer, so it flushes about 15 times as often,
and that was the cause. A flush below 8 MiB now waits until 3 s after the last one. Alternating, with 1,024 writers: 37,597, 39,519 and 37,059 before,
and 43,634, 45,973 and 42,750 after.

Three runs on oversubscribed cores, at load averages of up to 270, missed their expectations and left
cohorts unfilled (invariant 10). They broke no other invariant.

What still grows in memory does so with consent, not with versions: a table entry per patient and per
study that the patient joined, and 24 bytes per mandate ever granted, or 40 on an aggregator.

**One leak was found, by reading.** Every distinct scope stayed in the memory of all replicas and
aggregators, and a patient can put a new scope in each grant. Scopes are now freed with their last active mandate.

## Disk

    go test ./internal/ledger -run '^$' -bench DiskGrowth -benchtime 1x

This applies 1,024 versions of each group of `workloads/commons.json`, with random manifests, IDs and
signatures, and measures the compacted ledger with its audit index. Model sizes are computed: 4 bytes per
parameter and a header, in 4 KiB blocks. A day has 480 rounds per study. Each replica stores everything.

| Group | Studies | Ledger bytes per version | Ledger MB per day | Model MB per day |
| --- | --- | --- | --- | --- |
| `population` | 4 | 76,430 | 147 | 16 |
| `chronic` | 20 | 25,285 | 243 | 197 |
| `specialty` | 14 | 8,665 | 58 | 275 |
| `rare_arrhythmia` | 2 | 2,777 | 3 | 193 |
| **All** | 40 | | **450** | **680** |

That is **1.13 GB and 19,200 files a day**, or 413 GB and 7 million files a year. An enrollment with its
grant takes 382 bytes, and a revocation 155, so a storm of 200,000 adds 31 MB. Manifests widen as
mandates are replaced: the [generated year](../decisions/audit-index.md) of a `chronic` study averages 27,800 bytes per version.

This growth is the product: audits and receipts need every record, and every version stays readable.
Its first cost is recovery. A snapshot is the whole ledger, 164 GB after a year, and a wiped replica
also fetches every model before it votes. Neither was measured at that age. Moving old records and models to
immutable files, which a replica could fetch after it votes, would remove that cost.
