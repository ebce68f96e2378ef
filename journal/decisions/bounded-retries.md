# Overload must not sustain itself

A model designed, built and measured this in 75 minutes, on 10 vCPUs of a guest that others used. Every figure is one run, and several runs shared those cores. Old and new were not alternated.

## Problem

[A write waits on open connections](write-backlog.md), which costs no traffic only while the queues have room. Beyond them, retries grew with the backlog, and [filled the link for good](../bugs/backlog-collapse-outlasts-storm.md).
Priorities began after the handshake, so [audits](../bugs/audits-starve-revocations.md) and [backups](../bugs/backup-starves-revocations.md) starved revocations.
Second attempts [repeated](../bugs/duplicate-commits-sustain-backlog.md) or [cancelled](../bugs/slow-link-aggregator-never-loads-view.md) work that made progress, and [a slow follower throttled the leader](../bugs/slow-follower-throttles-leader.md).

## Design

| Rule | Mechanism |
| --- | --- |
| Retries follow the service rate | A full queue sends an **overload notice**: a TLS alert and a delay from `RetrySchedule`. The portal sends that schedule as `Retry-After`. |
| A backlog holds one connection per write | On a congested link a **queue notice**, a TLS warning, postpones the second connection. One connection in 16 gets none, and shows whether the other replicas have a backlog too. |
| Loss slows a write, and silence does not | After a notice or a late dial, a dial's timeout costs 1 to 2 s, which further evidence doubles. Without that evidence it may be an outage, and the write resumes at once, as before. |
| The kernel's retries end too | Both ends give up on output that is unacknowledged for 6 s. |
| Revocations come first | The ClientHello names the class. Bulk transfers yield at half the delay at which handshakes do. |
| Only the own link slows handshakes | Handshakes bound the peers' delay, and replace it while no leader answers. |
| A queued write is proposed once | The leader gives a copy the results of the original. |

Both notices are valid TLS, so an earlier library sees a failed or a slow handshake. They are unauthenticated, so clients bound their delays.

| Rejected without a measurement | Why |
| --- | --- |
| Exponential backoff after any failure | It sleeps through the end of an outage, as in [1f132b5](write-backlog.md#problem). |
| A queue notice from every congested replica | One slow replica would keep its share of the patients away from the healthy ones. |
| Remembering answered writes at the leader | It must never answer a new command with an old result, and the case passed without it. |

## Runs

**These runs precede [four regressions](../bugs/overload-rules-delay-ordinary-faults.md), whose fixes gave up much of the gain on the link:** at twice its capacity, the ledger now stalls for about a minute, and then drains.

    unshare --net benchmarks/overload-ledger DIRECTORY --rate N (--link-mbit 10 | --ledger-cores 1 | --fsync-ms 500 | --fault outage)

The storm lasts 60 s unless stated, and the leader crashes at its end. Rates are acknowledgements a second. The host stole 1.9% of the CPU time in one run, and under 0.1% in the others.
The calibration runs had rounds of 30 s, and at least six published no version, which the checker counts as a violation. Most of their contributors had revoked, which is the likely cause. The later runs have rounds of 10 s.

### The link

On 10 Mbit/s, 300 a second had a p99 of 20 ms. Offers of 340, 380 and 420 gave 310, 277 and 262, so the capacity is about **320**. Each row adds to the one above.

| Step | Offered | In the storm | Afterwards |
| --- | --- | --- | --- |
| Overload notices, classes, paced transfers, merged copies | 500 | 210 | 340, and drained at 127 s |
| Also eight accepts per session, and the bound from handshakes | 660 | 110, falling to 0 | **Collapse:** 4,510 of 42,200 |
| Also queue notices, and the backoff after loss | 660 | 203 | **Collapse** at the crash: 12,288 of 41,800 |
| | 1,300 for 45 s | 0 | **Collapse:** 277 of 60,800 |
| Also the limit on retransmissions, and spread returns after a crash | 660 | 215 | 280, and all acknowledged at 186 s |
| | 1,300 for 45 s | 0 | **Collapse:** 300 of 60,800 |
| Also pacing without a leader | 1,300 for 45 s | 0 | 0 for 50 s, then 260, and all 61,500 at 351 s. 47 violations, of which the ten listed were refusals without a fault |
| **Also delays below half the overload's duration** | 660 | 214 | 262, and all at 196 s. No violation |

**The target of 80% is missed in the storm, with 67%.** The drain has 82%, and its last 3% take 25 s more.
A served write takes about 3.8 KB of this link, and the first packets of one that waits about 0.65 KB. That alone limits twice the capacity to about 79%, and the pacer's headroom and the sampled second connections take the rest.
At four times the capacity the first packets exceed the link.

What we had wrong:

- **That notices suffice.** A link that drops 80% of its packets delivers none.
- **That a waiting connection is silent.** After the crash, 51,000 closed sockets repeated their last bytes, and four fifths of the retransmissions failed in the sender's own queue, which Linux repeats twice a second without a backoff.
  A router's drops would back off, so the shaper on loopback is harsher than a real uplink.
- **That the pacer stays shut.** Its signal is a late probe. When no probe arrived at all, it opened, and replicas started about 470 handshakes a second into the full link.

### The cores

Three replicas share one core. An offer of 2,200 gave 1,530, and the drains ran at about **1,650**.

| Step | Offered | In the storm | Drain | Last write | Attempts per write, at most |
| --- | --- | --- | --- | --- | --- |
| Two accepts per session, and a SYN filter beyond them | 3,400 | 1,570 | 1,600 | 138 s | 28 |
| Eight accepts per session | 3,400 | 1,340 | 1,430, then a tail of 80 s | One never | 6.8 |
| Also returns at three times the service rate, and a looser bound on later notices | 3,200 | 1,590 | 1,590 | 130 s | 6.2 |
| **Also delays below half the overload's duration**, with a new seed | 3,400 | 1,650 | 1,850 | 125 s | 5.8 |

The last run keeps that capacity in the storm, and 70% of it in its worst 5 s, just after the crash. Its best intervals reached 2,300, against which the storm has 72%.
The first row looks good, but its dropped connection requests grew with the backlog, and on loopback their senders pay for them.
The second had an idle tail: clients that cut a long delay short were counted again, so the schedule ran far ahead of the backlog.

### The disk

`strace` delays each `fdatasync` by 500 ms. A write then takes 1.5 s.

| Step | Offered | In the storm | Afterwards |
| --- | --- | --- | --- |
| A voter limits handshakes while commits take over 2 s | 1,000 for 20 s | 460 | 470 |
| The same, beside a whole test suite | 1,000 | 340 | **Failed:** 30,593 unacknowledged, with a generator lag of 92 s |
| The same | 1,000 | 390 | 830, and all at 120 s. Latency returned to 1.5 s |
| It does so only after an outage | 1,800 | 560 | **Failed:** 56,572 unacknowledged, with a generator lag of 55 s |
| **The same**, without Go's preemption signals, which the one tracer must handle | 1,300 | 680 | 805, and all at 115 s. Latency returned to 1.5 s. The generator lag was 11 s |

The best intervals reached about 950, so the last run offered 1.4 times the capacity and kept 71%. **Twice the capacity is not shown.**
The tracer also slows the generators, which probably explains the failed run at 1,800. That was not confirmed, so it may be a real collapse. Every write here has two copies, because its answer takes over 0.75 s.

### 200,000 revocations after an outage

The majority is down during the storm, and its replicas started 10 s late on the busy cores. The generators shared the 7 or 8 cores with the servers, and lagged by 4 s at p99.

| Schedule | Main drain | Tail |
| --- | --- | --- |
| Times of return, at the rate when each was given | 3,300 for 50 s | 29,000 writes in 90 s, and 59 never before the run ended |
| **A count of absent clients, and delays below half the overload's duration** | 2,800 for 65 s | 19,000 writes in 45 s. All were acknowledged, without a violation |

**The tail misses the target of 80%.** Those writes sleep for a delay from the outage, or after dials that timed out.

With 2,000 retries a second per core on any uncongested link, and 10 idle cores, a third run drained all 204,540 at 5,760 a second in 35 s, without a tail. That is its capacity as far as we know it.

## Limits

- Libraries of 1716145b ignore the notices. A full queue no longer drops their connection requests on a congested link, so their redials cost more than before. A backlog of those clients was not measured.
- While no replica runs, nobody can send a notice, and each write dials every 1 to 2 s.
- Raft has no reserved share of a link without priorities. It keeps its leader only as far as these mechanisms keep the queue short.
- A host that is paused or cut off holds the writes to which it sent a queue notice for up to 8 s.
- The portal's schedule and the Python library have tests, and were not put under load.
