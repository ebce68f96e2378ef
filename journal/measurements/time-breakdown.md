# Where the time goes

A model ran and analysed these runs of `commons.json`, on separate machines. Every run is listed.

## Questions for separate machines

1. On three 4-core servers, the Commons had a revocation p99 of 168 ms, and one machine shows 20 to 40. What do the slowest 1% wait for: a core, the disk, the network, or the product's own coordination?
2. Ten times the Commons does not fit on one machine. What do its slowest revocations and publications wait for, and does it survive the leader's crash again?
3. Added after the first three runs: do the changes that they led to end the collapse and shorten both tails? How much of the remaining tail is the network's own?

## Method

`benchmarks/run-step` ran the unchanged workload, with one connection per device and no log archive. It samples each machine's counters every 5 s.
[A patch](../variants/stage-times.patch) of `05069a95` logs the stages of each write, or of one patient in 16 at ten times the load, and of each publication. The stages are joined with the clients' histories by write ID.
Each is a difference on one machine's clock. Stage figures omit the 5 s after the leader's crash and after its restart.

The machines were AMD EPYC guests behind a userspace tunnel, with round trips of 2 to 3 ms. **Their hosts withheld up to 60% of a machine's CPU time,** which is "stolen" below.

The load is open-loop, so a run lasts 780 s on any hardware. What can be late is a revocation and a publication.

| Limit | How it is counted | ms |
| --- | --- | --- |
| Revocation | Five round trips of 2.5 ms (TCP, TLS, the request, forwarding, replication), an fsync of 1 ms, and 1 ms of CPU time | 15 |
| Publication | Six round trips (bitmaps, sums, staging, Publish with its replication, the read), three fsyncs, and 5 ms of CPU time for 42,000 contributors | 23 |
| The same for 420,000 | With [47 ms of the coordinator's CPU time](../decisions/publication-tail.md), and 5.3 MB at 1 Gbit/s | 107 |

## Before

The build is `dade5696`.

| Run | Servers | Revocation p50, p99, longest | Publish p50, p99 | Stolen from servers | Violations |
| --- | --- | --- | --- | --- | --- |
| Commons 1 | 3 × 4 cores | **32 s, 302 s, 401 s** | 1.0 s, **46 s** | 7, 53 and 17% | 32. The ten that were listed are short cohorts |
| Commons 2 | The same, picked from eleven machines for little steal time | 51 ms, **14 s, 22 s** | 160 ms, **1.6 s** | 8 to 15%, and 35% of a survivor after the crash | 0 |
| Tenfold | 127 cores, as in [the earlier runs](scale-runs.md) | 46 ms, **462 ms**, 3.2 s | 545 ms, **5.1 s**, at the coordinators | At the peak, gateways 3 to 42%, aggregators up to 47% | 5, see below |

**Both Commons runs collapsed after the leader's crash.** The surviving follower was starved, and the healthy leader [took that for its own saturated link](../bugs/slow-follower-throttles-leader.md).
In the first run it started as few as 35 connections a second, beside an idle core, until the third voter returned.

In the tenfold run, one of 96 generators stopped at time 0, because ledger time had stepped by 21 ms. That removed 1% of the load, and the reader of one study, so the report's own publish p99 of 513 s is the time until the final export.
Its violations are five pairs of requests near the end, out of order by 0.2 to 5.4 ms. The generators' clocks had by then drifted up to 44 ms apart, by their writes' times at the servers, and the checker assumes no drift.
That explains them, but we did not check which generators sent them.

### Phases

| Phase | Half of the machines | 90% | The last | Why the last |
| --- | --- | --- | --- | --- |
| Enrollment, Commons: 8 generators | 116 s | 117 s | 117 s | All wait for one log |
| Enrollment, tenfold: 16 generators | 1,010 s | 1,018 s | 1,019 s | The same, at 51,000 records a second |
| Loading the view, Commons: 3 aggregators | 2.0 s | | 2.1 s | |
| Loading the view, tenfold: 60 aggregators | 21 s | 39 s | 41 s | Ten took 39 to 41 s, and the others at most 27. Why was not traced |
| A round's bitmaps, Commons 2, in the median round | 14 ms | | 28 ms | |
| Its sums | 10 ms | | 18 ms | |
| A round's bitmaps, tenfold, in the median round | 26 ms | 37 ms | 114 ms, at worst 1,047 | A slower machine. Six of 60 were last in 53% of all passes |
| Its sums | 28 ms | 45 ms | 148 ms, at worst 3,940 | The same machines, which [yielded their core after each subtraction](../decisions/publication-tail.md) |

### Machines

Percent of the machines' cores at the storm's peak, from 175 to 210 s. "Tunnel" is all CPU time outside the product's processes.

| Machines | Computing | In the kernel, mostly sending | Tunnel | Waiting for the disk | Stolen | Idle | Mbit/s in, out, each |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commons 1, servers | 25 | 10 | 21 | 0 | 20 | 22 | 101, 119 |
| Commons 2, servers | 25 | 10 | 25 | 0 | 13 | 27 | 98, 116 |
| Tenfold, voters of 8 cores | 10 | 2 | 7 | 1 | 6 | 74 | 26, 119 |
| Tenfold, gateways of 6 | 28 | 6 | 14 | 2 | 21 | 29 | 39, 37 |
| Tenfold, aggregators of 3 | 13 | 5 | 27 | 0 | 14 | 41 | 51, 73 |

No kind of machine was full. The idle ones wait for the next request.

### A revocation

The median, and the mean among the slowest 1%, in ms. The Commons column is its second run, in the storm before the crash.

| Stage | Commons, typical | Slowest 1% | Tenfold, typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Before the successful attempt: the generator's lag, or a hedge's delay | 0.5 | 7 | 0.6 | 47 |
| TCP handshake, the server's queue of connections, and the reply's way back | 10.1 | 80 | 9.4 | **364** |
| TLS handshake, the request's way, and its signature | 6.7 | 48 | 5.8 | 118 |
| To the leader and back | 6.5 | 42 | 7.6 | 45 |
| Waiting for the batch | 6.3 | 6 | 5.5 | 6 |
| A publication's hold | 0 | 0 | 0 | 23 |
| Replication and fsync | 9.2 | 20 | 5.6 | 8 |
| Apply | 0.6 | 2 | 2.0 | 4 |
| **Whole** | **44** | **204** | **45** | **615** |

At ten times the load, the queue of connections decided the tail: a gateway whose apply lagged [deferred revocations by 250 ms](../bugs/lagging-gateway-defers-revocations.md).
Otherwise the slowest 1% are slow in every stage that crosses the network, and not in the leader's own.

### A publication

The median, and the mean among the slowest 5%, in ms, at the coordinator.

| Stage | Commons 2, typical | Slowest 5% | Tenfold, typical | Slowest 5% |
| --- | --- | --- | --- | --- |
| Bitmaps | 32 | 92 | 125 | 607 |
| The first attempt's hold | 0 | 22 | 14 | 82 |
| Sums | 20 | 65 | 171 | **2,130** |
| Computing and staging the model | 15 | 86 | 40 | 82 |
| Publish | 36 | 203 | 82 | 301 |
| Further attempts, after a revocation | 0 | **553** | 3 | **1,005** |
| **Whole** | **117** | **1,023** | **545** | **4,211** |
| Rounds that needed them, of 135 | 26 | | 45 | |

## After

The build is `f4d1cc50`, with [bounded retries](../decisions/bounded-retries.md), [the shorter publication](../decisions/publication-tail.md), and no deferral of writes. No run separates their gains.
The two runs were simultaneous, each on the first eleven machines that we got. Each generator also timed 20 TCP handshakes a second with the servers, which only their kernels answer.

| Run | Revocation p50, p99, longest | Publish p50, p99 | Stolen from servers, and from generators at the peak | Violations |
| --- | --- | --- | --- | --- |
| Commons 3 | 50 ms, **350 ms**, 2.1 s | 134 ms, 812 ms | 16, 3 and 30%; 25% | 0 |
| Commons 4 | 96 ms, **3.3 s, 8.3 s** | 142 ms, **1.5 s** | 18, 7 and 12%; 30% | 9 cohorts that filled late, 3 of them not at all |

**Neither collapsed.** In Commons 3 a survivor of the crash lost a quarter of its CPU time, and the p99 afterwards was 203 ms.
In Commons 4 both survivors lost a sixth, and one of them had under half a core idle. The ledger kept near the offered rate, but revocations waited for up to 7.5 s in the queues of connections for a minute.
No follower was as starved as in Commons 1, so these runs do not repeat that trigger.

| Percent of the servers' cores at the peak | Computing | In the kernel | Tunnel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Commons 3 | 29 | 12 | 24 | 1 | 15 | 20 |
| Commons 4 | 29 | 12 | 26 | 1 | 15 | 17 |

| In the storm before the crash, ms | Commons 3, typical | Slowest 1% | Commons 4, typical | Slowest 1% |
| --- | --- | --- | --- | --- |
| Before the successful attempt | 0.7 | 25 | 0.7 | 561 |
| TCP handshake, the queue of connections, and the reply | 25 | 166 | 31 | 426 |
| TLS handshake and request | 14 | 121 | 14 | 84 |
| To the leader and back | 16 | 122 | 9 | 51 |
| Batch and hold | 7 | 15 | 6 | 5 |
| Replication and fsync | 17 | 38 | 13 | 23 |
| **The whole revocation: p50, p99** | **103** | **416** | **98** | **904** |
| One bare TCP handshake: p50, p99 | 7.5 | 66 | 9.9 | 114 |
| **Five of those, drawn independently: p50, p99** | **52** | **166** | **70** | **457** |

That phase was slower than in Commons 2, whose generators lost 8% of their time, and which had no such probe. **So we cannot exclude that the changes lengthened it.**

| A publication, ms | Commons 3, typical | Slowest 5% | Commons 4, typical | Slowest 5% |
| --- | --- | --- | --- | --- |
| Bitmaps | 31 | 227 | 28 | 152 |
| The first attempt's hold | 14 | 108 | 17 | 283 |
| Sums | 19 | 132 | 15 | 91 |
| Computing and staging | 13 | 65 | 15 | 144 |
| Publish | 30 | 170 | 32 | 371 |
| **Whole** | **108** | **712** | **112** | **1,063** |
| Rounds with a further attempt, of 135 | 0 | | 2 | |

### A failed setup

The first tenfold setup of the new code hung after 37 million records. The cause was our patch: it added a time to `leaderRequest`, which the merging of copies compared as a whole, so a resent batch was never answered.
That comparison now uses the request's pointer. Repeating the setup on the same ledger was about four times slower than a new one, and we abandoned it.

### Ten times the load

The build is `65bf56fe`, in one run on larger machines: 3 voters of 8 cores, 13 gateways of 6, and 60 aggregators of 3. **Two of the gateways were down throughout.** They had lagged in the setup, and did not open their logs of 5.0 and 1.9 GB at the restart.

| Revocation p50, p99, longest | Audit p99 | Publish p50, p99 | Rounds with a further attempt | Updates per CPU second | Violations |
| --- | --- | --- | --- | --- | --- |
| 50 ms, **1,297 ms, 12.4 s** | **8.6 s** | 432 ms, **1,081 ms** | 0 | 540 | 0 |

It did not collapse, and every round was on time. The publication's tail fell from 5.1 s, but **the revocations' tail rose from 462 ms.**

| Phase | Half of the machines | 90% | The last |
| --- | --- | --- | --- |
| Loading the view | 21 s | 31 s | 33 s |
| A round's bitmaps, in the median round | 21 ms | 32 ms | 112 ms |
| Its sums | 19 ms | 31 ms | 87 ms |

| Percent of the cores at the peak | Computing | In the kernel | Tunnel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Voters | 11 | 3 | 8 | 1 | 11 | 66 |
| Gateways | 28 | 6 | 15 | 2 | 19, and 67 of one | 30 |
| Aggregators | 13 | 5 | 28 | 0 | 12 | 41 |

| A revocation, ms | Typical | Slowest 1% |
| --- | --- | --- |
| Before the successful attempt | 0 | **1,903** |
| TCP handshake, the queue of connections, and the reply | 10.9 | 528 |
| TLS handshake and request | 6.4 | 38 |
| To the leader and back | 6.7 | 27 |
| Waiting for the batch | 5.6 | 4.6 |
| Replication and fsync | 5.9 | 8.8 |
| Apply | 2.1 | 3 |

Five bare round trips took 1.1 s at p99. The run does not separate the starved gateways from the clients' new backoff, which is a suspect for the earlier attempts' 1.9 s.

### One machine

At `09a17a76`, on 20 cores beside a test run on the other 12, one run each passed. In `majority_outage.json` the longest write took 1.9 s, and `aggregator_loss.json` had a revocation p99 of 17 ms.
At `85f26b99`, on 22 cores without steal time, one run of the unchanged `commons_sites.json` passed, with a publish p99 of 853 ms and a revocation p99 of 228 ms.

## What stands in the way

- **A revocation p99 of 50 ms cannot be shown on these machines.** Their five bare round trips take 166 ms or more at p99. The measured p99 is 2.0 to 2.5 times that.
- The leader's own stages are not the tail. Its batch interval costs 6 ms at the median, and [saves CPU time](../decisions/replica-loop.md).
- A hedge waits for three round trips of its first server, and for none before that server's TCP handshake ends. A stalled machine therefore looks distant. A second dial would cost every phone three packets, and was not built.
- On 4 cores, the tunnel and the host take 40%. Two survivors then have no headroom for the storm's peak.
- A publication waits twice for its slowest aggregator.
