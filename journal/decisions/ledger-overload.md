# The ledger beyond its capacity

## Problem

At twice its write capacity the ledger acknowledged 2 to 15% of that capacity, and changed leaders. Every backlog went to the
leader at once and was resent there. A round's command waited behind all of it, and two reads could block the Raft mutex for longer than a heartbeat.

## Choice

- **Windows.** A replica has at most 2,048 commands of each class at the leader. The rest waits where it arrived, and is dropped if its client leaves.
- **Resends** wait while the leader still answers earlier proposals of the class.
- **Priority.** Rounds go first. Revocations that end a mandate, other writes and batches share the rest 16 : 4 : 1.
- **A short log.** Apply has no priorities, so the leader keeps only about 1,024 commands between its log and its ledger.
- **No ledger lock under the Raft mutex.** The replica that takes a write finds the mandates that it ends. A hold's answer is computed on another goroutine.
- **Probes** read each unapplied entry once. At a lag of 1.3 million records, each probe took 192 to 272 ms. The first now takes 68 ms, and later ones microseconds.

The first window freed its space at a cancellation. Timeouts expire in the order of arrival, so each one sent the next request
to the leader just before that was canceled too. A canceled proposal now keeps its space until it is answered.

## What each mechanism gains

    GOMAXPROCS=4 go test ./internal/replica -run NONE -bench Overload -benchtime 1x

Three replicas in one process, with 48,000 writers. The rate is relative to the same run's with 1,024. The variants alternated three times on a
shared guest. Other load cut the capacity by half or more in the runs marked *, so only large differences mean anything.

| Variant | Rate, % of capacity | Slowest command of a round, ms |
| --- | --- | --- |
| Release 116244a | 68, 60, 54* | 1,972, 2,214, 3,382* |
| **All mechanisms** | 93, 83, 62* | 222, 403, 482* |
| Without priority | 85, 50, 86* | 1,789, 3,088, 2,336* |
| Without the short log | 93, 63*, 30* | 414, 1,192*, 1,692* |
| Without windows | 79, 87, 18* | 441, 216, 2,550* |
| Resends after 200 ms | 80, 56, 79* | 156, 318, 425* |
| Every write takes the ledger's lock under the mutex | 82, 60*, 57* | 435, 540*, 973* |

Priority is the one clear gain on its own. The window and the short log mattered when the CPU was short. None of these runs had an election.
A second mutex in front of the writers, so that heartbeats pass them, changed nothing and was dropped.

The replica alone does not survive an open loop. With one goroutine per waiting write and no limit, one run kept 32% of its capacity and had three elections.
It relies on the [front end](front-end.md) to bound the calls in progress.

## The whole exchange

    fedfence bench journal/variants/write-overload.json --server-cores 1 --shard-count 16

Each waiting write costs the generator several connections. So that it could keep up, all three replicas were pinned to one core after the setup.
Their capacity was then about 1,150 revocations a second, per-device: the peak of a run at 1,300, and uncertain by a tenth. One run each.

| Load | Rate, % of capacity | Elections | Peak memory | Longest close to next open | Rounds on time | Unacknowledged at the end |
| --- | --- | --- | --- | --- | --- | --- |
| 2,300 a second for 60 s | about 77 | 0 | 246 MiB | 0.66 s | 64% | 75 of 138,000 |
| 5,750 a second for 15 s | about 67 | 0 | 225 MiB | 0.64 s | 62% | 59 of 86,250 |

There was no violation and no collapse, but **the targets of 85%, every round on time and every write acknowledged were missed.** The next section has the fixes.

- The replicas spend the missing share partly on connections that they accept and then drop. That rate is set for a whole core each.
- Every round ended within 0.7 s, but the researcher who reads its version waited up to 107 s. The likely cause is that its connections compete with the patients'.
  Exempting credentials from eviction, and preferring idle connections in the client, did not end it. Keeping the aggregators' connections open changed nothing: they already are.
- The last writes arrived at under 200 a second at a nearly idle ledger, probably because of the clients' backoff.

## Cheap refusals, and a way past the queue

| Cause | Change |
| --- | --- |
| A connection that was dropped had already got a goroutine, a grown stack and a parsed ClientHello. | It waits as a bare descriptor on the [poller](replica-wakeups.md#the-transport). |
| A researcher's handshake waited among the patients', and its idle connection was evicted. | It claims priority with an ALPN name, as nodes did. |
| It then still waited 2 s in the kernel's listen queue, or lost its SYN to a full one. | While that queue is long, a socket filter drops every SYN but those with a hop limit above 128. |
| A dial that needed several SYNs counted as a long round trip, which lengthened the next dials, and with them the kernel's pauses between SYNs. | A write's TCP handshake gets no allowance for the round trip. |

The three replicas again shared one core. One run each. The first three ran on a loaded guest.

| Load | Variant | Writes a second during the backlog | Rounds on time | Slowest read of a version | Unacknowledged |
| --- | --- | --- | --- | --- | --- |
| 5,750 a second for 15 s | Before | 860 | 33% | 70 s | 2,752 |
| | Bare descriptors and the ALPN name | 1,380 | 80% | 3.9 s | 0 |
| 7,000 for 15 s | All changes, beside other runs; the generators lagged by 0.5 s | 1,330 | 96% | 2.4 s | 0 |
| 8,000 for 15 s | Also the filter | 1,320 | 100% | 1.0 s | 0 |
| | The filter, and clients that never back off | 1,320 | 100% | 0.8 s | 0 |
| 7,250 for 15 s | **All changes** | 1,330 | 100% | 1.4 s | 0 |
| 2,900 for 60 s | **All changes** | 1,240 | 100% | 1.0 s | 0 |
| 1,700 for 60 s | **All changes** | 1,340 | 100% | 1.5 s | 0 |

No run had an election, and the sampled replica stayed below 210 MiB. The capacity is uncertain, because the rate of one core varied between 750 and 1,750 from
one 5 s interval to the next. Against the last row, a slight overload, the two target loads kept 99% and 93%. Against the best intervals they kept 76% and 71%.
In `perf`, accepting and closing took 11% with four accepts per admitted connection, and 5% with two, which stayed.
The last 0.5% of a backlog still arrives over about 20 s.

### The clients' backoff stays

With the CPU as the limit, the backoff gained nothing. It stays for the [collapse on separate servers](client-timeouts.md#consent-writes-under-congestion):
three open attempts send three SYNs a second, so 14,000 waiting writes fill 25 Mbit/s.
On such a link, shared with the replicas' own traffic, 15,000 revocations arrived in 10 s. After 90 s, 2,293 were acknowledged without the backoff and 5,106 with it.
**Both are a collapse**, with about 30,000 violations each, and it is not fixed. A second block acknowledged 1,143 before the changes of this section, 1,320 after them,
and 1,261 when a handshake that completed despite packet loss also counted as overload. The runs thus differ more than the variants, and do not show
that the backoff helps. The generators lagged in all of them. [A later design](write-backlog.md) ended the collapse, and removed the backoff.

## Packet loss

Three replicas and an aggregator for 60 s, with random loss on every packet. One run each.

| Variant | Leader lost, at 10% and 25% loss | Terms added, at 25% |
| --- | --- | --- |
| Heartbeats every 100 ms | 13, 97 | 16 |
| Every 50 ms | 11, 102 | 12 |
| **Also retransmission after 50 ms, without doubling** | 5, 71 | 3 |

## Resent proposals

The ledger recognizes a repeated command only if it accepted the first copy. A copy that crossed a rejection on the network
could commit after the caller had seen that rejection. A request is now valid in one term, and that term's leader repeats its rejections.
