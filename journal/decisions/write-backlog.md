# A backlog of consent writes

## Problem

Release 1f132b5 had two opposite faults.

- `revocation_flood.json` on a shared link of 25 Mbit/s collapsed. Raft lost its leader, and 5,156 of 15,000 revocations were acknowledged.
- In `majority_outage.json`, the last revocation was acknowledged 33 s after the majority returned.

Both came from clients that [inferred congestion](client-timeouts.md#consent-writes-under-congestion) from failed handshakes, and then backed off for up to 32 s.
They missed a saturated link, and slept through the end of an outage.

## Options

| Option | Result |
| --- | --- |
| A backoff that lasts for the whole write | The flood drained in 122 s, and the outage keeps its tail. |
| A priority queue for Raft on the link | 45 s, and it needs the operator. |
| The server names the time of the retry | Not built. After TLS, a refusal costs the link as much as a receipt. Before TLS it is unauthenticated. No server knows when an outage ends. |
| A fixed limit on handshakes in progress | Not built. The right limit depends on the link and on the phones' round trips. |
| **A write waits on open connections, and the replicas decide when to serve it** | Chosen. A waiting connection causes no traffic, and can be served at any moment. |

## Choice

- **Clients** keep attempts open at a majority of the replicas, with long timeouts. They never wait more than 2 s between attempts.
- **Replicas** keep up to 52,000 connections before their handshake, as bare descriptors. After one refusal, a write asks to be kept through an outage.
- **The signal** is the queueing delay of the probes that replicas already exchange. Patients' slow links do not affect it.
- **Pacing.** Handshakes start at a rate that holds this delay near 80 ms. Aggregators react at 10 ms, so training yields first.
- **Raft's timeouts** grow with the delay. Only a late probe raises it, never silence, so a crash on an idle link is detected as soon as before.
  After a crash under congestion, pacing empties the queue, the other voters answer promptly, and the timeouts shrink again.

## Steps

The flood, in a timed phase of 50 s with the link limited after the setup. Each figure is one run, on a 32-vCPU guest with a load average of 15 to 180.
It is the time of the slowest write. The link needs about 23 s for the bytes alone at 25 Mbit/s, and 60 s at 10 Mbit/s, from the first arrival. Each row adds to the one above.

| Change | 25 Mbit/s | 10 Mbit/s |
| --- | --- | --- |
| Waiting connections, a first pacer, and election timeouts up to 12 times as long | 69 s | Collapse |
| Resends, relaying and the transport's timeouts scale too, up to 37 times. Handshakes may wait 28 s instead of 7 s | 40 s | 10,679 acknowledged |
| The pacer never lifts its limit, and starts slowly | 29 s, no leader lost | Collapse |
| Handshakes may wait 56 s | | 5,619 acknowledged |
| Repeated appends are dropped, and the pacer reacts to the delay's growth | 23 s | 73 and 105 s, 352 and 3,419 refusals |
| Retransmission timeouts of at most 1 s between nodes, and no refusal while the link is congested | 23 s | 73 s, no refusal, no election |

What failed:

- We expected patients' retries to be the only feedback. Raft had its own. A proposal was resent after 200 ms and entered the log again. An unanswered append
  was repeated for each heartbeat: one follower was sent 21 MB in 30 s, over a link that carried 37 MB.
- The first pacer lifted its limit 3 s after the last delay. All waiting handshakes then started at once, and the link dropped 160,000 packets.
- With a proportional term alone the rate oscillated, and a simulated link was idle for 29% of the time.

## What each mechanism gains

The same flood, with one mechanism removed. A follower "loses" its leader when it stops knowing one, even if no election follows.

| Variant | Link, Mbit/s | Slowest write | Leader lost | Terms added |
| --- | --- | --- | --- | --- |
| **All mechanisms** | 25 | 23 s | 0 | 0 |
| Without pacing | 25 | 61 s, and no round on time | 3 | 1 |
| With 2,000 waiting connections per replica | 25 | 25 never acknowledged | 7 | 2 |
| Three open attempts instead of two | 25 | 36 s | 2 | 0 |
| Fixed Raft timeouts | 25 | 23 s | 3 | 0 |
| **All mechanisms** | 10 | 73 s | 1 | 0 |
| Fixed Raft timeouts | 10 | 79 s | 31 | 10 |

## The workloads

Every full run with this design, on the same shared guest. A run's generator lag shows how short of CPU time the guest was.
**Only the flood passed three times in a row.** The other two still need a series on an idle machine.

| Workload | Generator lag p99, ms | Slowest write after the majority's return, s | Revocation p99, ms | Result |
| --- | --- | --- | --- | --- |
| `revocation_flood.json`, 25 Mbit/s | 5, 22, 15 | 23.4, 24.0, 23.9 | 22,872, 23,314, 23,282 | Pass, no leader lost |
| `link_overload.json`, 100 Mbit/s | 8 | 1.0 | 430 | Pass |
| `majority_outage.json` | 107, 13 | 3.5, 2.6 | 22, 18 | Pass |
| | 290, 1,305 | 9.5, 19.4 | 104, 8,278 | Missed, no violation |
| | 3,039, and too few descriptors | 10.8 | 740 | Missed, no violation |
| | 18,530, 44,990 | 30, 54 | 39,191, 41,746 | Violations |
| `faults.json` | 16 | 1.5 | 35 | Pass |
| | 183, 218, 106 | 2.0, 2.0, 1.0 | 101, 215, 199 | Missed, no violation |
| | 27,197 | 51 | 40,370 | Violations |
| | 12,304 | 4 | 1,246 | Violations |

The runs with violations had load averages of 190 to 400. Their violations include short cohorts and refused writes.

## Other loads

One run each, all with 15,000 revocations acknowledged and no violation. Those with an outage or at 10 Mbit/s had fewer than half of their rounds on time. The link is 25 Mbit/s unless stated.

| Load | Slowest write |
| --- | --- |
| The leader crashes during the backlog, with the undamped pacer | 30 s. The next leader followed after 1.2 s. |
| All arrive within 4 s | 26 s |
| 85% of the patients have slow links, up to a round trip of 3 s | 24 s |
| Five replicas | 32 s |
| Two gateways | 34 s |
| Six gateways, 50 Mbit/s | 15 s |
| Pooled connections, as the portal has, 10 Mbit/s | 38 s |
| A majority is paused for 30 s, no link limit | 7.7 s after its return |
| A majority is down for 30 s | 43 s after its return |
| All replicas are down for 70 s, no link limit | 2.1 s after their return. On a busier guest, and before relayed writes were bounded, 18 and 22 s. |

## Late probes on an idle link

Probes are also late if a replica gets no CPU time, or if only the leader's link is slow. Pacing shortens neither delay, so the rate fell to its minimum:
at a load average of 250, 2,009 revocations were never acknowledged. [A faster increase](../variants/pacer-fast-recovery.patch) did not help.

The pacer now acts only if the kernel shows a queue or loss on the connections to two peers. A link without congestion in the last minute has no limit.

Each figure is the slowest write of one run. "Starved" is 5,000 revocations in 10 s without a link limit, while each replica is stopped for 150 to 250 ms after every 50 ms.

| Evidence that pacing needs | Starved | Flood at 25 Mbit/s | Packets dropped in the flood |
| --- | --- | --- | --- |
| Only late probes | 19.0 s | 24 s | 42 |
| [Loss](../variants/pacer-loss-only.patch) | | 33 and 33 s, leader lost | 111,000 |
| Loss, or a delay 50 ms above twice its deviation | 0.8 s | 26 s | 29,000 |
| Also any new delay above 50 ms | 0.8 s | 28 s | 48,000 |
| **The same, remembered for 60 s instead of 5 s while the delay lasts** | | 26 s, and 23 s in the full workload | 9,000 |

We expected loss to be an early signal, but it came too late. The deviation, which identifies jitter, also hid a growing queue for a second, and a paced queue for more than 5 s.
At 10 Mbit/s the last row took 79 s instead of 73 s.

## Retries while a majority is down

`majority_outage.json` failed on 8 cores. Its history showed up to 14,000 failed write attempts a second, nearly all of which could gain nothing,
because a running replica held the write. In such a replica, 9% of the CPU time went to waiting calls that each polled the Raft mutex for a leader.

A write that finds most replicas stopped now keeps its open attempts, and waits 1.5 to 3 s for each of them before it dials again.
One goroutine watches the leader for all calls, and writes that wait for a relay do not poll.

One run each at `--scale 0.6`, on 8 vCPUs of a loaded guest. **All missed the limit of 10 s.** No run had a violation.

| Variant | Unanswered write attempts in the outage | `stale_view` retries | Slowest write, s | Generator lag p99, s | Rounds on time |
| --- | --- | --- | --- | --- | --- |
| Before | 196,000 | 152,000 | 24.2 | 17.7 | 60% |
| **These changes** | 67,000 | 183,000 | 17.6 | 8.5 | 62% |
| Also [three attempts per check-in](../variants/late-stale-retry.patch) instead of five | 67,000 | 130,000 | 17.6 | 7.8 | 47% |

The last variant did not shorten the drain and may have cost rounds, so it was dropped. At full scale, the generators took about 5 of those 8 cores before the outage began.
There the slowest write took 47 s, against 78 and 70 s before, and every run **failed** with violations. At `--scale 0.25` it took 1.4 s, and the run passed.

## Limits

- A write's two connections cost about 1.3 KB before any replica can pace them. At 10 Mbit/s the flood's arrivals alone exceed the link, and little commits for 25 s.
- While a majority is down, each write still dials stopped replicas. At the earlier interval of 1 to 2 s, 15,000 writes and their devices filled 25 Mbit/s, and the next election took 10 s.
- A TLS handshake that is lost without a reset is replaced after 56 s instead of 3.5 s. The write's other attempts cover it, unless they are lost too.
- Jitter that averages more than 50 ms on two paths between replicas counts as a queue for a minute after it begins, and after each lost segment.
  A route that becomes 80 ms longer on two paths counts as one until the base round trip has adapted. Only unit tests cover jitter.
- A leader that answers late for any reason lengthens its followers' timeouts, up to 15 s.
- The bound on retransmission timeouts needs Linux 6.15.
