# A replica's memory

At ten times the Commons, 20 million patients and 32 million mandates, a replica took 13 GB for about 5 GB of live heap. The goal was 6 GB.

## Changes

- **One record per patient.** Two Go maps each held the patient ID. Now a 32-byte record lies in a paged array, behind a seeded hash table of 4-byte indexes.
- **Ended mandates leave `consent.Index`.** A block of 512 indexes has a bitmap and only the active entries. Aggregators share this.
- **The collection target follows the live heap:** 100% up to 512 MiB, falling to 25% at 2 GiB, and [later](storm-storage.md#memory) to 12%. `GOGC` overrides it. A fixed memory limit
  was not built: it needs a setting, and a heap that outgrows it is collected continuously, which delays revocations.

## At full size

The rows of 20 million Ed25519 patients and 32 million mandates in 40 private studies were written directly into a ledger's database. A process with
four cores opened it, and then allocated 12 GB of garbage. **It served no requests**, so Raft, connections and a full block cache are not included:
the same method gave 10.8 GB where the loaded replica had taken 13 GB. The machine was saturated, and CPU times vary by a third.

| Tables | Target | Live heap, GB | Peak resident, GB |
| --- | --- | --- | --- |
| Maps | 100% | 5.35 | 10.80, 10.81, 10.82 |
| Maps | Adaptive | 5.35 | 6.72 |
| Dense | 100% | 3.53 | 7.23 |
| Dense | Adaptive | 3.53 | 4.56, 4.52, 4.56 |

The garbage now causes 17 collections instead of 2, at about 0.14 CPU seconds each. By calculation, P-256 keys add 0.66 GB, and a restore from a backup 0.48 GB.

`BenchmarkTableMemory` applies 625,000 enrollments, a million grants and 500,000 revocations. Three runs each, side by side. CPU time includes building the commands, and compactions.

| Command | Bytes before | Bytes after | CPU µs before | CPU µs after |
| --- | --- | --- | --- | --- |
| Enrollment | 157 | 83 | 16.4, 15.9, 15.2 | 14.6, 14.9, 16.4 |
| Grant | 58 | 56 | 31.6, 30.3, 32.6 | 30.5, 30.8, 31.1 |
| Revocation | 0 to 3 | -17 to -21 | 32.6, 31.5, 34.6 | 35.8, 31.3, 37.6 |

An ended mandate keeps 12 bytes for its privacy budget, and each patient keeps 24 bytes per study for the position that the next grant must name.

## What was slower

- Blocks of 64 entries need one bitmap word, but the manifest check (`BenchmarkFindUncovered`) rose from 8 to 14 ns of CPU time per contributor to 31.
  Looking up 256 entries before checking them gave 25, and blocks of 512 then 16 to 21. That remains the price of freeing ended mandates.
- Pages as array pointers doubled the system time of loading, from 9 to 18 s, and slices restored it. The likely cause is the nil check, which reads a new page before its first write.
