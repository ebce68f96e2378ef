# What the bug fixes cost

Each file in [bugs/](bugs) has the cost of its fix. This entry has their sum on `fedfence bench workloads/reference.json`:
three alternating pairs of 1f132b5 and 33cc9f2, on one 32-core AMD EPYC guest that ran nothing else. Later fixes are not included.

| Pair | Commit | Updates per CPU second | Revocation p50 / p99 | Publish p99 | Time that the guest waited for its host | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1f132b5 | 759 | 26.5 / 203.9 ms | 378 ms | 860 s | missed the revocation limit |
| 1 | 33cc9f2 | 1,051 | 10.0 / 17.2 ms | 64 ms | 13 s | passed |
| 2 | 1f132b5 | 884 | 6.8 / 12.4 ms | 49 ms | 8 s | passed |
| 2 | 33cc9f2 | 1,105 | 9.6 / 16.5 ms | 58 ms | 1 s | passed |
| 3 | 1f132b5 | 723 | 23.0 / 133.1 ms | 275 ms | 1,068 s | missed the revocation limit |
| 3 | 33cc9f2 | 989 | 10.0 / 17.5 ms | 55 ms | 31 s | passed |

No run had a violation. The host starved two runs of 1f132b5, so only pair 2 compares the builds: a revocation takes about 3 ms longer at p50, and 4 ms at p99.
The comparison includes the earlier work of 03b5111, which measured 1,039 updates and 16.3 ms on another machine. The fixes' own share, such as the second sync of each
log append, is therefore not visible here. It grows with a disk's sync time.
