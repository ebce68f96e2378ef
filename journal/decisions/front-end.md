# Slow, silent and excess clients

## Problem

Both servers had fixed deadlines. An upload of 140 KB at 8 KB/s got a final `malformed`, and a batch that took 31 s got `deadline_exceeded`.
Eight slow uploads made a fast one fail with `overloaded`, because each reserved its whole length. One patient's unread audits had no bound, nor had
the metrics and peer ports. The ledger's fast path never noticed that a client had left. [Connections](../../docs/reference/limits.md) has the resulting limits.

## Options

These were chosen by reasoning and checked by tests. Only the fast path was compared by measurement.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Timeout | A deadline that each byte extends: one byte a second keeps a connection, and makes a real slow client the oldest | Credit at 250 bytes a second. Acknowledgements of buffered output count, from `TCP_INFO` |
| Full ledger port | Stop accepting: during an outage, waiting writes would keep out the replicas that end it. Close the least recently used: that closes writes in progress | A pool of pending connections, which nodes skip. Only connections that wait for their client are evicted |
| Upload memory | Charge each chunk alone: partial uploads deadlock. Evict the one with the longest remaining time: large uploads never finish | Charge a chunk only while the free memory would let the upload finish. Evict only stalled uploads |
| Priority | Classify by whether a revocation ends a mandate: before authentication, the delay would reveal a membership | Classify by payload type. The replica refines that after authentication |
| Byte rate | Charge after the commit: a client that disconnects is never charged. One hashed table: a debt of hours would delay eight other patients | Charge first, but not for recorded writes, in a count-min sketch |

## A real slow link

Each client ran in its own network namespace, behind `tbf` at 64 kbit/s and a TUN relay that adds 1.5 s each way, because the kernel had no `netem`. Default settings, one run each:

| Call | Seconds |
| --- | --- |
| `patient revoke`, `audit`, `grant` | 9, 13, 25 |
| `model get`, 400 KB | 81 |
| `study create`, 400 KB | 89 |
| `ledger export`, 490 KB | 92 |
| A device's download of 400 KB and upload of 200 KB, with the wait for the next round of 150 s | 257 |

## The fast path

300 revocations and 50 audits a second for 30 s, each on a new connection. The variants of a block ran side by side on a heavily loaded 32-vCPU guest.

| Variant | CPU seconds of three replicas | Revocation p99, ms |
| --- | --- | --- |
| Fast path (`b947b5b`) | 38.3 / 37.7 / 35.1 | 25 / 26 / 29 |
| **net/http with the new limits** (`cfd3126`) | 42.7 / 41.5 / 38.7 | 26 / 27 / 31 |
| | | |
| Control | 39.3 / 37.9 / 40.6 | 11 / 13 / 13 |
| Response, alert and FIN in one packet, and a stack grown in one step | 38.9 / 37.8 / 40.4 | 11 / 13 / 14 |
| | | |
| **GOMAXPROCS 4** | 37.7 / 35.5 | 24 / 33 |
| GOMAXPROCS 2 | 35.4 / 33.8 | 25 / 38 |
| GOMAXPROCS 1 | 31.4 / 29.7 | 57 / 67 |

Removing the fast path costs 10% of the replicas' time, an estimated 3% of the main number. It went anyway: it was a second public parser, and every limit above would have
needed a second implementation. The single packet stays because links pay per packet; the stack change was dropped. Replicas get no GOMAXPROCS governor, because it could gain only 6% of their time.

The ledger later moved to the aggregators' poller: see [a replica's wakeups](replica-wakeups.md#the-transport).
