# What the bug fixes cost

Each file in [bugs/](../bugs) has the cost of its fix. This entry has their sum on `fedfence bench workloads/reference.json`:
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

## After the last fix

Three more alternating pairs, by the same method. All six runs passed.

| Pair | Commit | Updates per CPU second | Revocation p50 / p99 / maximum | Publish p99 | Time that the guest waited for its host |
| --- | --- | --- | --- | --- | --- |
| 1 | 1f132b5 | 806 | 7.7 / 18.9 / 53 ms | 84 ms | 28 s |
| 1 | ba4dccf | 933 | 10.3 / 17.2 / 30 ms | 83 ms | 4 s |
| 2 | 1f132b5 | 860 | 7.0 / 12.6 / 22 ms | 62 ms | 11 s |
| 2 | ba4dccf | 878 | 10.6 / 18.2 / 240 ms | 76 ms | 5 s |
| 3 | 1f132b5 | 855 | 6.8 / 12.8 / 29 ms | 56 ms | 2 s |
| 3 | ba4dccf | 888 | 10.7 / 18.6 / 32 ms | 88 ms | 6 s |

By the medians, ba4dccf makes 1.04 times the updates per CPU second, where the code before the fixes made [1.15 times](third-measurements.md), on another machine.
A revocation takes 3.6 ms longer at p50 and 5.4 ms at p99, and a publication 21 ms longer at p99. The one revocation maximum of 240 ms was not traced. Nothing was tuned.
