# A replica and an aggregator on one machine

## Problem

On [separate servers](../measurements/separate-servers.md) the revocation p99 was 128 ms against a limit of 50, and the replica's priority depended on the operator.

## Options

Three replicas, three aggregators and one busy process, which stood for the servers' tunnel, shared 4 cores, about 80% busy. The load was 930 revocations and
280 audits a second for 17 s, and a fifth of the cohorts of `reference.json` in rounds of 15 s. Data was in memory, to exclude the disk. One run each, in turn, on a loaded guest.

| Variant | Revocation p50, ms | p99 | Maximum | Slowest publication |
| --- | --- | --- | --- | --- |
| No priority | 9.9 | 31 | 85 | 133 |
| Aggregators at nice 10 | 9.2 | 27 | 65 | 219 |
| **That, and scheduler slices of 0.5 ms for the replicas** | 8.0 | 21 | 47 | 252 |
| Those slices, and aggregators under `SCHED_BATCH` | 11.0 | 41 | 109 | 160 |

## Choice

Each process sets its own attributes, which needs no privilege. An aggregator on loopback keeps its priority, because the devices on its machine would pass it too.
The differences are not far above the noise, and **the 128 ms were not reproduced.** On the separate 4-core servers a replica used 0.75 cores at the peak, while
the tunnel took 1.3 at nice -10 and the host another 8%. No unprivileged process can pass those.
