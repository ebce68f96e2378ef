# Aggregators that are cheap to add

## Problem

At one fixed load, 48 aggregators used six times the CPU of 3, because all pairs probed, pinged and exchanged bookings. Each held 220 bytes per mandate, and loaded its view from the leader,
which [took 6 minutes](../measurements/tenfold-latency.md) at ten times the Commons. Added aggregators got no requests for three rounds, because appointments named the old ones.

## Views

- **64 bytes need no change of the device protocol.** The plan was to let devices present most of a mandate under the ledger's MAC. Without [bookings](scheduler-without-bookings.md), admission reads
  24 bytes of coverage, a fingerprint of 16, a patient index of 4 and a turn count of 1. A shorter fingerprint was rejected: an attacker may match any of 32 million.
- **The table of grants** was a Go map of the latest million devices. TLS tickets need to know every device, so it is now an open-addressed table of 8-byte slots.
- **Snapshots are columns,** in blocks of 8,192 indexes, serialized once. Concurrent snapshots take cached blocks in any order, so a late one joins the scan wherever it is.
  Each block is from its own position, and the stream replays the records since the lowest. A cache of the whole snapshot would cost a replica 0.8 GB.
- **One follower or gateway serves all of an aggregator's calls.** It answers a heartbeat only once it has applied that position, so the existing hedge also leaves one that lags.
  A separate source for the stream would have needed a second detector. The leader still records each presence, and sends each aggregator the list.

| Measurement, one run each on a shared machine | Result |
| --- | --- |
| `BenchmarkSnapshotOfTenCommons`: 32 million mandates of 20 million devices into a view | 11.2 s, 54 bytes per mandate |
| The same with a table of grants that grew by quarters, and one cache miss at a time | 17.9 s |
| `BenchmarkViewSnapshots`: a replica's CPU time per mandate, for 1 and for 32 snapshots together, without TLS | 381 and 640 ns |

## Devices

Appointments name an aggregator by weighted rendezvous hashing, which moves only the devices that must move. A phone that sleeps for eight rounds cannot know of an added aggregator, so resolving
the name on the device would help only the benchmark, whose devices share one server list. Instead a saturated aggregator redirects a device whose aggregator is not saturated.
Without saturation a redirect would cost a handshake and gain nothing.

## Peers

| Change | Why |
| --- | --- |
| Five healthy nodes are probed each second, and any whose call or probe failed | With 40 studies most of 48 aggregators coordinate one, so probing only coordinators would still probe most pairs |
| An unanswered probe closes its connection | HTTP/2 pings on idle connections cost as much as the probes |
| A study's quota requests are serialized | Each request during a recount started another, which calls every aggregator |
| Periodic tasks run at multiples of the wall clock | They share wakeups, and heartbeats share the leader's quorum round and its list |
| Beyond four streams, a replica lengthens their interval, up to 200 ms | Its cost stays constant up to 20 streams. A later revocation costs at most a retry of a publication |
| The stream erases copies, a tally is encoded once, and an idle aggregator reads `/proc/stat` every 4 s | Together with smaller savings, 1.86 to 1.70 cores below |

Only the last row was measured by itself. `benchmarks/aggregator-overhead ./fedfence 0.05 3 48`, one run each on a shared machine, in cores:

| Build | 3 aggregators | 48 aggregators | Replicas, with 3 and 48 |
| --- | --- | --- | --- |
| Before, with bookings, on an overloaded machine | 0.46 | 4.14 | 0.20, 0.44 |
| Without bookings, and with the first five rows. Profiled | 0.40 | 1.86 | 0.19, 0.40 |
| All rows | 0.39 | 1.70 | 0.20, 0.40 |

**That is 4.3 times, against a goal of 3.** At this scale an aggregator selects 2 to 10 devices in most rounds, so nearly each selection requests quota, and each round costs it a model, a recount and two collections.
Calls over HTTP/2 and their wakeups are about a third of the profile. Larger blocks would save about 3%, by calculation, and lose more of a cohort in a crash. Quota on the mirrors' raw streams was not tried.
In the second row the leader used 5.8 s of CPU time with 48 aggregators, and 4.2 s with 3.

Four views of 32 million synthetic mandates, loaded together over TLS at a load average of 210, took 38 s: 16 s of CPU time each, and about 1.7 s at the sender. No real ledger of that size was tried.

## Independent test

The tester was a model. By reading: a view keeps all 16 bytes of each fingerprint, and the truncated hash only decides when a device rereads its mandates.
A snapshot is followed by all changes after its oldest block, and only a heartbeat's position makes a view fresh, whichever replica streams it.
The [storm with leadership transfers](leader-placement.md#independent-test) had a gateway and a partitioned site, and no violation. It loaded no large snapshot during revocations.
The redirect [disclosed selections](../bugs/redirect-discloses-selection.md).

## On an idle machine

One run each, on 32 cores. [Performance](../../docs/performance.md#scale) has the cost of 48 aggregators, 4.7 and 3.3 times that of 3, and the capacity of 16. Both miss their goals.
The other rows are `benchmarks/added_aggregators.json`, with each aggregator throttled to 0.15 of a core, and `benchmarks/shares`.

| Run | 1716145b | Now |
| --- | --- | --- |
| Two of four aggregators return at scale 0.5: their part of the updates in their third round | 46% | 54% |
| The same: all updates | 54,586 | 44,508 |
| Two aggregators without faults, 45 s at scale 0.4: updates, 99.99% of the eligible ones in both | 20,141 | 19,511 |

The first row does not isolate redirects: the devices know the returning aggregators, and retry at random. Overloaded aggregators now serve 3 to 18% fewer updates.
Mirrors and the longer period of a round explain part of that, and the rest was not traced. On a machine with a load average of 40 to 250, the last run included only 76 to 84% of its updates, and 1716145b all.
[Later changes](device-path.md#overload) gave overloaded aggregators more updates than 1716145b, in other runs.

That was no loss. Invariant 13 held in three more such runs, of which one starved the generator entirely. An update is eligible by its scheduled time, and the generator lagged by 2 s:
of 797 refused uploads in one run, 682 were first sent after the close, and 108 within 300 ms of it. Beside it, 1716145b included 97.8% against 94.2%, and in another run 91.1%.
