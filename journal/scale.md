# Scale

## Problem

`commons.json` must run on three 4-core servers, and ten times that load on sixteen 8-core ones. Until these runs nothing
had been tried with more than 500,000 patients or under load on separate machines. Every run below is listed, once each.

The separate machines were AMD EPYC guests whose speed differs by up to a factor of two. Their traffic passes through a userspace
tunnel with round trips of 2 to 4 ms. **At the Commons' load the tunnel takes about one of a server's four cores**, as much as the aggregator.

## The Commons

| Commit | Servers | Mode | Rounds on time | Revocation p99 | Violations | Finding |
| --- | --- | --- | --- | --- | --- | --- |
| `ea2320d` | One machine | Per-device | | | | Stopped. 38 generator processes took 21 cores, mostly in wakeups. Now 6. |
| `cc24881` | 3 × 4 cores | Per-device | 90% | 579 s | 3,647 | Collapse at the storm's peak, with no recovery: 128 million retries. |
| `c6d90ac` | 3 × 4 cores | Pooled | 100% | 26 ms | 0 | Passes |
| `170ecf9` | 3 × 4 cores | Per-device | 100% | 327 ms | 0 | One machine was 94% busy at the peak. |
| `26f9091` | 3 × 4 cores, aggregators at nice 10 | Per-device | 100% | 172 ms | 0 | The priority was not measured apart from the other changes. |
| `ed23806` | One machine | Per-device | 100% | 13 ms | 0 | Passes |

The collapse had three causes, which were fixed together: the ledger's handshakes went ahead of Raft
([consent writes](consent-writes.md)), device work went ahead of heartbeats and collections ([overload](overload.md)), and the generators saturated.

The aggregators' limit of 20,000 open files lets them keep a third of the waiting devices' connections. The others pay for a second handshake.

## What the runs found

| Finding | Change |
| --- | --- |
| A restarted replica refused writes for 8 s, and a wiped one would for 20 s (invariant 9) | It opens its port only after loading, and relays writes while it recovers. |
| Order violations of 1 to 3 ms between generators, late in a run | Their clocks drifted by 4 to 51 ppm. An allowance of 50 ppm made the check nine times looser, and a review rejected it. Generators now follow the drift, at the original tolerance. |
| With 200 clients loading at once, 145,925 grants were refused after 5 s in the proposal queue | Batches queue before their quorum timeout starts. 992 clients then had no refusal. |
| In a bulk load of 52 million records, followers fell a minute behind in applying, and one slow fsync then left no leader for 15 s | Bulk writes wait for a majority to apply. The next such load still had three elections. |

## Capacity

`workloads/capacity.json --scale S` offers 1,000 × S selected devices a second. Each aggregator had one core on its own machine.
A load counts if the run passes. Cells are on-time updates in 44 s, and bold runs pass.

| Aggregators | 1,000 each | 1,200 each | 1,400 each | 1,600 each | 1,200 each, before the scheduler fix |
| --- | --- | --- | --- | --- | --- |
| 1 | **24,062** | **28,856** | **33,532** | **38,272** | **28,848** |
| 2 | **47,758** | **57,313** | **66,944** | 75,038 | 42,599 |
| 4 | **95,843** | **114,797** | **132,869** | 112,468 | 22,025 |
| 8 | **191,724** | **229,719** | **266,992** | 218,357 | 15,788 |

One aggregator was not tried above 1,600, where its first requests timed out. Had it passed 1,800, the efficiency would be 78% and not 87%.
Devices choose an aggregator at random, so the slowest machine sets the limit. Two earlier series, on 2-core machines that the tunnel saturated, were discarded.

## All studies closing together

`commons_aligned.json --train` puts a million check-ins into 45 s, four times.

| Commit | Servers | Mode | Result |
| --- | --- | --- | --- |
| `cc24881` | 3 × 8 cores | Per-device | Every round on time. 168 violations, from the restarted replica and the clock drift above. Revocation p99 430 ms. |
| `16dd4cf` | One machine | Per-device | The generators fell behind in the storm, and one was killed for lack of memory at 22 GB. |
| `16dd4cf` | One machine, 22 cores | Pooled | Passes. |
| `16dd4cf` | 3 × 8 cores, aggregators at nice 10 | Per-device | Every round on time, and no violation. Misses publish p99 with 1.2 s and revocation p99 with 315 ms. |

## Ten times the load

**Neither run finished, so this load is not shown.** Both loaded 20 million patients and 32 million mandates, at 60,000 and
56,000 writes a second. Both times the load generators stalled, while the servers had idle cores.

| Commit | Servers of 8 cores | Mode | Stopped at | Cause, from a generator's goroutine dump |
| --- | --- | --- | --- | --- |
| `170ecf9`, `26f9091` | 5 replicas, 11 aggregators | Per-device | About 370 s | Every connection resolved the server's name, and 14,000 lookups were queued. Names are now resolved once. |
| `16dd4cf` | 3 replicas, 8 aggregators | Pooled | About 310 s | 14,000 goroutines waited for context locks: all requests of a generator derive from two contexts. Not fixed. |

In the second run the aggregators had accepted 8.4 million check-ins and 4.3 million uploads, at under one core each. The replicas had committed 670,000
consent writes by 255 s, at 3.4 cores each, and elected a new leader in about half a second. A replica held 10.5 GB and an aggregator 4.5 GB.

The second stall began in the storm, and its trigger is unknown. A pooled attempt's timeout includes its wait for a connection, so a long
queue may also make every attempt time out and close its connection. Next: run four generator processes per machine, as the aligned runs do,
give each scheduled task its own root context, and start a pooled attempt's timeout once it has a connection.

## A thousand machines

`commons_short.json` has the Commons' 2 million patients and rates, with 45 s rounds. A rehearsal with 200 generator processes on four machines found the refused
batches above. The run had 3 replicas, 4 aggregators and a checker on 8-core machines, and 992 generators of one core, at `ed23806`. It had no
violation, and missed the revocation p99 with 123 ms. That was not profiled. The replicas averaged under one core, and the rehearsal had 92 ms.
