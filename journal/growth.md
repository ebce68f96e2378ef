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

Aggregators are flat, and a replica's Go heap nearly so: it drops at each log compaction. **A replica's
resident size is not flat in this run**, because Pebble's cache of 160 MiB is still filling. To see whether it stops:

| Experiment | Result |
| --- | --- |
| Real processes, 32 MiB cache, 80,832 versions | Still rising, to 138 MiB, with a Go heap goal of at most 42 MB. The guess that the cache explains everything was wrong. |
| The ledger alone with 16 readers, 32 MiB cache | 59, 78, 81 and 82 MiB of anonymous memory at 50,000 to 200,000 versions |
| The same with `MALLOC_ARENA_MAX=1` | 49, 54, 54 and 54 MiB |
| The ledger alone, the real cache | 198 MiB at 250,000 versions, where the cache has just filled |
| Real processes, 8 MiB cache, `MALLOC_ARENA_MAX=1` | 67 MiB after the log compaction at position 43,000, and 77 MiB after that at 82,000. The Go heap goal peaked at 34 and then 39 MB. |

So the ledger levels off, but **no run shows a whole replica level off**: it gained 0.5 to 1.8 KB per version.
Three bounded causes are known. The cache fills at about 250,000 versions. With cgo it is allocated with `malloc`, whose
per-thread arenas keep freed blocks. The retained Raft log grows by 20 bytes per record, up to 32 MiB at 1.6 million records.
A run of about 1 million versions would settle whether they are the only ones. Release binaries have no cgo, and were not measured.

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
mandates are replaced: the [generated year](audit-index.md) of a `chronic` study averages 27,800 bytes per version.

This growth is the product: audits and receipts need every record, and every version stays readable.
Its first cost is recovery. A snapshot is the whole ledger, 164 GB after a year, and a wiped replica
also fetches every model before it votes. Neither was measured at that age. Moving old records and models to
immutable files, which a replica could fetch after it votes, would remove that cost.
