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
| `d16981f` | One machine | Per-device | 100% | 23 ms | 0 | Passes. The rise of the p99 is not explained. |
| `87f95f7` | One machine | Per-device | 100% | 17 ms | 0 | Passes |

The collapse had three causes, which were fixed together: the ledger's handshakes went ahead of Raft
([consent writes](consent-writes.md)), device work went ahead of heartbeats and collections ([overload](../decisions/overload.md)), and the generators saturated.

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
| `d16981f`, `87f95f7` | One machine | Pooled | Both pass. |
| `16dd4cf` | 3 × 8 cores, aggregators at nice 10 | Per-device | Every round on time, and no violation. Misses publish p99 with 1.2 s and revocation p99 with 315 ms. |

## Ten times the load

**One of five runs on separate machines finished, and none passed.** Each loaded 20 million patients and 32 million mandates first. Servers had 8 cores.

| Commit | Replicas, aggregators | Mode | Bulk writes a second | Result |
| --- | --- | --- | --- | --- |
| `170ecf9`, `26f9091` | 5, 11 | Per-device | 60,000 | The generators stalled at about 370 s: 14,000 name lookups were queued. Names are now resolved once. |
| `16dd4cf` | 3, 8 | Pooled | 56,000 | The generators stalled at about 310 s, with 14,000 goroutines waiting for context locks. |
| `8cf66ae` | 3, 6 | Pooled | 66,000 | Void: the start time was 188 s in the past, which is now refused. It showed that the stall was the [client's queue](../decisions/client-connections.md#a-backlog-on-pooled-connections). |
| `9520c9a` | 3, 6 | Pooled | 59,000 | Finished. See below. |
| `d16981f` | 3, 6 | Pooled | 52,000 | The replicas saturated at the storm's peak, and the generators never recovered. Not checked. |

**The finished run** published 135 versions with 17.4 million updates, all on time, and acknowledged 2.02 million revocations. It reached 2,254 updates per
server CPU second, against 1,102 on three 4-core servers. The longest consent write took 1.6 s, and the killed leader served again 37 s after its restart.
Exporting the ledger took 3.4 minutes, and checking the history 3.5 minutes on 8 cores. It failed in three ways:

- **65,000 violations of invariant 9.** The report lists 100, all from one batch of the setup, and the count equals 65 batches. They were refused as `unavailable` by a follower
  that was 1.3 million records behind in applying, probably because it lacked their patients' keys. The retries succeeded. Bulk writes waited only for a majority to apply.
  They now wait for every voter that still applies. In the next load the replicas were within 5,000 records of each other when sampled, but that history was not checked.
- **Publish p99 was 1,066 ms**, and the median 435 ms. Not profiled.
- **Revocation p99 was 70 ms**, and audit p99 937 ms. The replicas' machines were up to 80% busy. After the leader's crash, audits took 31 to 39% of a replica's CPU time, and compactions 14 to 24%.

**In the last run** the replicas' machines were 86 to 90% busy at the peak of 17,000 revocations and 5,000 audits a second. Followers lost contact
with the leader, and leadership moved twice before the planned crash. Aggregators had no confirmed view for about 23 s. The replicas then recovered, but the generators'
backlog did not drain, and some ran out of memory. That defect of the client was reproduced on one machine and fixed.

[Audits under load](audit-load.md) has what was found and changed since. The runs below followed, at `87f95f7`, on one 32-vCPU machine with
three replicas and three aggregators of 8 cores each, pooled. The generators shared that machine.

**With a fifth of the cohorts**, and all of the patients, mandates, revocations and audits, the run passed: no violation, the setup included, and 132 of 132 rounds on time.
Publish p99 was 414 ms, revocation p99 45 ms and audit p99 63 ms, although other tests ran meanwhile and the load average reached 37. The only election followed the crash.
The setup had 73,000 writes a second. The killed leader served again after 38 s, of which loading took 9 s. Audits took 22% of the new leader's CPU time.

**With the whole cohorts, one machine is too small.** Before the storm it was 95% busy, and the generators took 18 of its cores. The aggregators had `--memory-budget-mib 12000`.
In the storm memory use rose from 80 to 121 GiB in 80 s, and the run was stopped at about 260 s, unchecked. At a load average of up to 68, the only election followed the crash.

A repetition of `commons.json` on 3 × 4 cores, per-device, was stopped at 240 s, because three generator machines were too few and saturated.

## The time of setup

Ten times the Commons is 52 million writes, and every replica and gateway applies all of them on one goroutine. More generators or gateways therefore do not help.
At the measured 52,000 to 73,000 writes a second, setup cannot take less than 12 to 17 minutes.
In a profile of one replica during the Commons' setup, compaction took 39% of the CPU time, apply 25% and signatures 16%.

Setup now writes in the order of the patients' IDs, which is that of their rows. At `--scale 0.5`, the three replicas' CPU time fell from 408 to 359 s,
and the setup from 82 to 60 s. That is one pair of runs on a busy machine, so only the CPU time is evidence. The tenfold load was not measured again.
Write IDs are hashes, so their rows still arrive in random order.

## A thousand machines

`commons_short.json` has the Commons' 2 million patients and rates, with 45 s rounds. A rehearsal with 200 generator processes on four machines found the refused
batches above. The run had 3 replicas, 4 aggregators and a checker on 8-core machines, and 992 generators of one core, at `ed23806`. It had no
violation, and missed the revocation p99 with 123 ms. That was not profiled. The replicas averaged under one core, and the rehearsal had 92 ms.

## Rehearsals with gateways and appointments

Both have 2 million patients at ten times the Commons' rates, per-device, for 100 s, with 3 voters of 8 cores and 32 aggregators of 2.

| Rehearsal | Commit | Result |
| --- | --- | --- |
| Devices alone: 4.2 million selections, 96 generators | `4f95e18` | Passed. Full cohorts, publish p99 229 ms, 0.75 cores per aggregator |
| Storm alone: 17,000 revocations and 5,000 audits a second, 10 gateways of 4 cores, 32 generators, leader killed | `c17b121` | Collapsed, without an unplanned election. The generators were 60% busy before any retry, ran out of ports, and never recovered |

Before the kill, a gateway used 3 cores, a follower 3.2 and the leader 4.8. A fifth of each was compaction. About half of the audits overflowed from the gateways to the voters.
The leader spent a quarter of its time decoding each record once per aggregator; all consent streams now share one decoding.

A second rehearsal of the storm, at `4dbd102`, had 12 gateways of 5 cores and 64 generators. Every write was acknowledged, but p99 was 61 s, with 3,598 violations of invariant 9 by the restarted leader.
Audits queued for two slots while cores were idle. After the election every write opened further attempts, which kept all replicas full. [Gateways](../decisions/gateways.md) has the changes.

## Ten times the load, with gateways

`commons.json --scale 10` had 3 voters and 11 gateways on 6 of 8 cores, 22 aggregators on 2 of 4, and 176 generators. The ledger ran `e778a23`, whose servers are those of `539eb0b`, and the rest ran that commit.
The setup of 52 million writes took under 30 minutes. **The run was stopped after 270 s, because cohorts had been reduced to 0.58.**

- Each aggregator's machine had to take about 4,000 connections a second, by calculation, and reported both its CPU and its link as saturated. The rehearsal had 32 machines, and its short rounds needed fewer connections. Choosing 22 was the mistake: the gateways used at most 3.8 of their 6 cores.
- The storm's peak and the leader's crash passed without another election. 1,130,984 revocations were acknowledged, with p50 29 ms, p99 237 ms and a maximum of 955 ms. Audit p99 was 1.7 s.
- Replicas peaked at 4.5 to 4.9 GB, and the two sampled aggregators reached 7.3 GiB.
- The check of the partial history found 14 violations, all of invariant 10. The generators had also started 42 s late, so its other figures mean nothing.
