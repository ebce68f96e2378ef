# A replica's wakeups, and one transport

## Problem

On `reference.json` the three replicas used 121 CPU seconds for about 45,000 calls. Twice the main number allows about 40, and a
consent write should cost 550 µs. **Both are missed: a call now costs about a fifth less, 2,700 µs at 350 calls a second.**

`perf` showed no hot spot. The runtime's monitor thread took 12%, the scheduler 15%, handshakes 12%, Raft messages 14%, log writes 11%, handlers 10%,
apply 7%, and net/http's goroutines, stacks, accepts and closes 10%. The code runs with cold caches after each sleep: the same
replicas need about 650 µs per write, a new connection included, when they are saturated.

## Method

`fedfence bench` on [replica-storm.json](../variants/replica-storm.json): 300 revocations and 50 audits a second for 25 s, each on a new
connection, and 12 small studies. The rows of a block ran side by side. The [prototype](../variants/replica-wakeups.patch) has a switch for each row.

## The monitor thread and the number of processors

The monitor stops when every processor is idle, and the next blocking system call restarts it at an interval of 20 µs. It therefore woke 2,000 to 2,700 times a second in each
replica. A goroutine that sleeps in a raw system call keeps one processor busy in the runtime's eyes, and the interval at 10 ms.

One run each, on a loaded guest whose disk was shared, so the latencies are high in every row.

| Processors that run Go code | CPU seconds | Revocation p99, ms | The same at 1,000 revocations a second |
| --- | --- | --- | --- |
| 4 | 24.2 | 27 | 43.4, 52 |
| 2 | 22.8 | 31 | |
| 4, and one occupied | 21.4 | 29 | |
| 2, and one occupied | 19.7 | 32 | 35.2, 69 |
| 1, and one occupied | 16.5 | 58 | 29.4, 142 |

The last row is in effect one loop that does everything, the fsync included. It is the cheapest, but every fsync and compaction then stops all calls.
**The replica occupies one of its processors and keeps the others**, while it uses between 0.06 cores and half of them. The first version had no lower
bound, and its preemption signals raised the cost of nearly idle replicas from 12.7 to 14.7 s in 127 s.
A variant in which the log writer owned the occupied processor hung at shutdown, and has no figure.

## The transport

On an idle 32-vCPU guest, with two processors and one occupied. Two runs, and one at 1,000 revocations a second.

| Variant | CPU seconds | Revocation p99, ms | At 1,000 a second |
| --- | --- | --- | --- |
| net/http | 21.0, 19.5 | 12.6, 12.0 | 38.6, 14.3 |
| **The poller, serving input at once** | 19.6, 18.2 | 12.0, 11.1 | 35.3, 13.7 |
| The poller, with 2 ms between polls | 20.2, 18.6 | 14.7, 13.7 | 35.3, 16.6 |
| net/http, entries 7 ms apart instead of 4 | 19.3, 17.9 | 15.1, 14.1 | 36.0, 17.1 |
| net/http, transparent huge pages | 20.7, 19.1 | 12.3, 11.4 | 37.0, 14.4 |

A tick gains nothing, because a replica gets less than one connection in 2 ms. Fewer entries, and thus fewer messages and fsyncs, break the p99 of 15 ms.
The poller also raised the rate on persistent connections from 27,300 to 30,800 writes a second, in one run each.

**Every port now runs on the poller**, which accepts, limits, times out and evicts for both servers. Its workers do the TLS handshake.
For a small unary request of an anonymous HTTP/1.1 client they call `http.ReadRequest` and the ordinary handler, `guard` included.
Any other request, a malformed one too, and every HTTP/2 or authenticated connection goes to net/http's server on the same descriptor.
Patients already used HTTP/1.1 and P-256, the cheapest choices, and the key exchange is only 3% of the profile.

Together, on the loaded guest: 23.5 CPU seconds against 29.5, at a p99 of 34 ms in both. That includes log segments that are zeroed
page by page, which gained 2% [earlier](group-commit.md).

`reference.json`, one run on the idle guest: the replicas used 102.6 s, and the revocation p99 was 12.3 ms. Earlier runs had 121 s and 14.5 to 16.5 ms.

## Timer slack

Three mechanisms had to show a gain of 5%. These are the replicas' CPU seconds in six simultaneous runs of the storm, the last three at `--scale 0.5`.
The machine's load average was 100 to 300, so single runs are noisy, and all missed their latency expectations.

| Variant | Runs | Sum | Decision |
| --- | --- | --- | --- |
| All three mechanisms | 21.8 / 12.2 / 13.7 / 12.6 / 9.7 / 10.5 | 80.5 | |
| Every call through net/http | 23.7 / 13.2 / 13.8 / 14.0 / 11.1 / 11.3 | 87.1 | The path for small calls stays: it won every run, by 8% in all |
| A fixed block cache, without `malloc_trim` | 21.9 / 13.3 / 13.6 / 13.5 / 10.3 / 10.7 | 83.3 | **Chosen.** Resizing gained 3%. A small cluster's cache may now [grow](../measurements/growth.md#memory) to 160 MiB |
| No occupied processor | 23.6 / 13.5 / 13.5 / 13.7 / 9.4 / 11.0 | 84.7 | |
| The same, with a timer slack of 1 ms | 21.9 / 13.4 / 11.0 / 12.9 / 9.6 / 9.6 | 78.4 | **Chosen**, for aggregators too, whose monitor thread took 10% with large models |

The slack must reach the monitor thread, which starts before `main`. `syscall.AllThreadsSyscall` refuses builds with cgo, and `/proc` needs a capability, so the servers call libcap's `psx`.

## Entry spacing and processors, for a p99 of 25 ms

The same workload with timer slack, on an idle 32-vCPU guest. Three series, each with all rows side by side on 6 vCPUs per row. The [switches](../variants/replica-spacing.patch) are environment variables.

| Spacing, ms | Processors | CPU seconds | Revocation p99, ms |
| --- | --- | --- | --- |
| 4 | 4 | 17.5, 17.8, 18.4 | 11.3, 10.7, 11.1 |
| **8** | **4** | 15.6, 15.7, 16.5 | 14.7, 14.4, 14.8 |
| 12 | 4 | 14.8, 15.1, 15.3 | 19.9, 19.1, 18.3 |
| 8 | 3 | 15.8, 15.4, 16.0 | 14.5, 14.1, 15.1 |
| 8 | 2 | 15.1, 15.1, 15.5 | 14.5, 14.3, 14.8 |

8 ms saves 11%. 12 ms saves another 5% of the replicas' time, about 1% of all servers', but separate servers had a p99 of 37 ms at 4 ms, against their limit of 50.
Two processors save 4%. On an overloaded guest they saved 11%, and raised the median revocation by 35 to 50%. Neither is used.
