# Appointments on separate servers

## Problem

With appointments, a limited loopback link no longer collapsed. `commons.json` and `commons_aligned.json` still had to run on three separate
servers, each with a replica and an aggregator, with the leader killed. The aligned copy has `min_cohort_fraction` 0.5.

The machines' traffic passes through a userspace tunnel, which takes 1.1 to 1.4 cores of a server at this load. A process may open 20,000 files, so most
uploads need a second connection. Each workload had 24 to 48 generator machines of 2 cores. Every run is listed, once each.

## Runs

| Commit | Servers | Workload | Rounds on time | Lowest cohort | Revocation p99 | Publish p99 | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `55213c1` | 3 × 4 cores | Both | Collapsed, and stopped after 5 minutes | | | | |
| `0416915` | 3 × 4 cores | Both | Stable until the storm. No write committed after the leader's kill. Stopped | | | | |
| `549fd11` | 3 × 4 cores, aggregators at nice 10 | Commons | 98.5% | 0 | 1,058 ms | 3,240 ms | 1 |
| | | Aligned | 98.8% | 0.52 | 1,651 ms | 868 ms | 0 |
| `d9a36a3` | The same processes on 4 of 6 cores | Commons | 100% | 1 | 128 ms | 519 ms | 0 |
| | | Aligned | 100% | 0.89 | 424 ms | 703 ms | 0 |

Every consent write was acknowledged in the last four rows. The generators of the aligned run at `549fd11` lagged by up to 2.5 s.
**No run met its revocation p99**, of 50 and 250 ms. The last commit was not run on 4-core machines, so the gain of its changes is not separated from that of the two cores.

## Findings

Several changes went into each next run, so none has a figure of its own here.

| Finding | Change |
| --- | --- |
| Packets saturated first, near 4,400 connections a second per server. One server then answered 4.8 million SYNs for 1 million connections. | [Fewer packets per connection](../decisions/client-timeouts.md#packets-per-connection). Devices spread their retries over the round. A congested aggregator declines appointments before the key exchange. |
| The storm filled all four cores, writes queued, and their retries filled the links. | [Writes back off under congestion](../decisions/client-timeouts.md#consent-writes-under-congestion). The first two runs also lacked the CPU priority that the systemd unit gives a replica. |
| One round selected nobody. The likely cause, not confirmed from logs: a new coordinator gave up the quota of an opener that had missed its heartbeats. | It now asks again for 10 s. The fault did not recur. |

## What limits the revocation p99

In the storm a replica spends about 1.8 ms of CPU time per write. A profile has 31% in TLS handshakes and 17% in audits. Together with the aggregator and the tunnel
that fills four cores, and three quarters of six. The Commons also needs 3.9 connections per update here, against 2.5 for `reference.json` on one machine.
Gateways and a higher open-file limit would remove much of both, and were not measured on these machines.

## With one transport

The replicas now use the poller, and aggregators lower their own priority. The Commons had 20 generators, and the aligned copy 32. No run had a violation or an unacknowledged write.

| Commit | Cores | Workload | Rounds on time | Lowest cohort | Revocation p99 | Publish p99 | Updates per CPU second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4dbd102`, with [aligned turns](../decisions/alignment.md) | 4 | Commons | 100% | 1 | 356 ms | 735 ms | 657 |
| | | Aligned | 100% | 0.81 | 380 ms | 751 ms | 627 |
| | 4 of 6 | Commons | 100% | 1 | 52 ms | 220 ms | 706 |
| | | Aligned | 100% | 1 | 149 ms | 623 ms | 694 |
| `539eb0b`, without | 4 | Commons | 100% | 1 | 554 ms | 1,519 ms | 564 |
| | | Aligned | 99.4% | 0.57 | 588 ms | 804 ms | 481 |
| | 4 of 6 | Commons | 100% | 1 | 88 ms | 518 ms | 572 |
| | | Aligned | 100% | 1 | 250.5 ms | 566 ms | 681 |

At the storm's peak in the first series, a 4-core machine was 4 to 14% idle: the replica used 0.8 cores, the aggregator 1, the tunnel about 1.3, and the host withheld 8 to 14%.
The two series ran on different machines, so not all of the difference is the alignment.
