# Runs at scale after the redesigns

A model ran and analysed these. No run at scale had followed the rebuilt scheduler, mirrors, views, tickets and hedging.

## Questions for separate machines

1. The Commons meets its latencies on one machine with confined servers. Does it on three 4-core servers, whose own cores also carry every packet?
2. Ten times the Commons [does not fit on 32 cores](scale.md#ten-times-the-load). What limits it, and how many server cores does it need?
3. Added later: with [the fixes of its collapse](../bugs/overdue-writes-flood-voters.md), does ten times the Commons survive the leader's crash? One machine reproduces the collapse only with the limits divided by 13.

Every run is listed, once each. `benchmarks/run-step` ran them all, per-device, with Ed25519 keys. The harness's separate steps needed no change.

## One machine

| Run | Commit | Result |
| --- | --- | --- |
| The Commons at scale 0.03 with 20 s rounds and a gateway, and `large-ledger` at 0.05, at load averages near 60 | `7f296418` | Tests of the scripts. The first had no violation, and missed three expectations |
| Half of the Commons for 290 s. Each replica and aggregator shared 2 cores, and the generators had 10, beside other work at a lower priority | `7f296418` | Full cohorts, publish p99 82 ms, revocation p99 40 ms. **Failed:** 11 studies published no version, because the shortened copy ends before their first rounds do |
| `large-ledger` on 32 idle cores, with 20 million patients, but **8 million mandates** in place of 32 million, to fit 12 minutes | `85c9f4c1` | Setup took 357 s. One aggregator was ready after 3.3 s, and 16 together after 4.5 s. Replicas peaked at 3.2 GB |
| The same run, 10,000 revocations a second | | p50 16 ms, p99 50 ms, on 9 cores of replicas and 16 of generators |
| The same run, 20,000 a second | | **Collapsed,** with latencies of up to 59 s, nearly all of it the generators' lag. Replicas used at most 12 cores, 46% of them in handshakes. One machine cannot generate this load |

The full Commons did not run on confined cores. The setup of the first tenfold run began while the 32-core run was in progress, and its timed phase after that had ended.

## Separate machines

They were AMD EPYC guests with 20,000 open files per process, behind a userspace tunnel. **Steal time was 10 to 60% on many of them,** and moved between machines within minutes.
At 190 revocations a second, late in the first tenfold run, the p99 was still 185 ms. So these machines cannot show a p99 of 50 ms, but they can show limits of throughput.

| Run | Commit | Servers, generators | Lowest cohort | Publish p99 | Revocation p50, p99 | Longest write | Steal on servers in the storm |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commons | `865ed4b1` | 3 × 4 cores, 6 × 4 | 1 | **1,454 ms** | 90, **833 ms** | **7.9 s** | 11 to 19% |
| Aligned | `9cb603fb` | 3 × 4, 8 × 4 | **0.93** | **2,554 ms** | 37, **636 ms** | **9.9 s** | 1 to 18% |
| Tenfold | `85c9f4c1` | 127 cores, 96 × 3 | 1 | **3,561 ms** | 48, **982 ms** | **16.9 s** | 0 to 53%, median 11% |
| Commons | `91d9f9c6` | 3 × 4, 8 × 4. The servers were three of eleven machines with little steal time in the aligned run | 1 | 477 ms | 33, **168 ms** | 0.6 s | 2 to 9%, later up to 44% |
| Tenfold | `601751a2` with the faster union | As before | | | **[Collapsed](../bugs/overdue-writes-flood-voters.md)** after the leader's crash | **Minutes** | Up to 55%, the new leader included |
| Tenfold | `4664d977`, before a rebase | As before | 1 | **5,390 ms** | 31, **282 ms** | 1.8 s | 1 to 41%. The new leader lost 36% for 35 s |

The second Commons run missed only its revocation p99, and had 894 updates per CPU second, against 599. Both the hosts and the code had changed.
Its p99 was still 67 to 95 ms at under 50 revocations a second.
A second aligned run, at `a849ea0c`, is in the [release's figures](release-figures.md#earlier-runs). In the table's first four runs, every round was on time. Their only violations were the aligned run's two short first rounds, of the two smallest studies, while one server lost 40% of its time.

- **The longest writes of the first two runs** came while the third replica was down. In the Commons both survivors then lost about half of their CPU time. In the aligned run the leader lost 55%,
  all 40 rounds opened, and its tunnel dropped 21,000 packets. That is a coincidence in time, and no trace proves the cause.
- **The tenfold generators started up to 17 s late,** which is that run's longest write. 55 s are too few for copying and loading a shard's state. They also lacked a file descriptor for 138,000 dials.
- **The tenfold servers used 45 cores on average, and 67 in the busiest 30 s,** of which 27 were the gateways'. Their machines had two or three more cores each, for the tunnel. A replica peaked at 5.2 GB, and an aggregator at 3.2 GB.
- Its setup took 19 minutes, the export 6 and the check 4. It took 26.7 KB per update at the device, against the Commons' 19.2 KB, which was not traced.

### The third tenfold run

It answers the third question: **it did not collapse, and the checker found no violation of any invariant.** It missed the two latency expectations, and why publications were slower than in the first run was not traced.
All 2,020,057 revocations were acknowledged, all 135 rounds were on time, and the audit p99 was 443 ms. No voter received more than 5,600 packets a second.
It is one run, on hosts that took less from the new leader than in the collapse. No write was overdue, so it shows nothing about the probes, only that a gateway's new limit suffices.

It had 125 machines, of which 48 ran the setup, in 13 minutes. The replicas and gateways were then restarted with the measured build.
The aggregators were ready after 14 to 34 s, and two missed 30 s. The crashed leader was ready 36 s after its restart.
The servers had 717 updates per CPU second. A replica peaked at 5,152 MiB, and an aggregator at 3,265 MiB. The generators' lag had a p99 of 41 ms, and their steal time a median of 5%.

## Limits found, and changes

| Limit | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| The leader admitted 1,024 commands per commit latency | At 16,000 revocations a second, all 13 gateways had the same tail, with half of the writes above 64 ms. The leader used 1.6 of 5 cores. A backlog at 180 s took 6 s to drain | While revocations wait, a batch that has been replicating for 10 ms counts only toward a limit of 4,096 | Simulated at 100 ms round trips: 3,900 revocations are answered within 300 ms. Before, the first replica had 373 of its 1,300 by then |
| A coordinator united 60 interleaved bitmaps in pairs, and the tallies three times per attempt | The four studies with 420,000 contributors took 1.6 to 4.9 s to publish, and the others mostly under 1 s. Tallies were 53% of `finishRound` | A union through a dense bit set, and one tally per pass | `BenchmarkCollectionOfTenCommons`, alternating: 318 / 299 / 328 ms before, 132 / 113 / 93 after |
| A view's snapshot was read on one core | 0.85 µs per mandate after a bulk load, which is 27 s for 32 million | Up to four cores, and at most half of them | Not measured alone. It preceded all runs with 20 million patients |
| An aggregator's garbage could equal its view of 1.7 GB | By reading | The replicas' collection target | Not measured alone |

The 60 aggregators of one core were ready after 17 to 42 s, with a median of 24 s. **Seven missed 30 s.** Rendezvous hashing gave a source two to nine of them, but that was not the cause:
the nine of one gateway took 25 to 28 s, and the two slowest were the only ones of a gateway that lost 60% of its CPU time.
A second start, at `601751a2`, took 17 to 39 s, and **15 missed 30 s.** They were all the aggregators of three gateways.

**The second tenfold run does not show that the leader's change helps.** Up to 260 s, the gateways with little steal time had 20 to 24% of their writes above 64 ms, against 26 to 27% in the first run up to 240 s.
More of its gateways lost CPU time, and its interval includes the start of the collapse.

## What failed

- **Not counting any uncommitted batch.** With a slow apply, a replica's whole window then sat in the log, and revocations got 1.7 times the share of other writes in place of 4.
- **`roaring.FastOr`.** It also merges array containers in pairs. With the cached tally it gave 211 ms against 293.
- **Our first reading of the gateways' histograms** blamed the election for the backlog. The timeline put it at the first publications, 35 s earlier. Profiles of all servers began at 182 s, and may have added to it.

## Not tried

- Apply takes 29 µs per revocation with 20 million patients, against 10 in its benchmark. A fifth of that moves a block's entries after a deletion.
- Before a study's first round, every aggregator reads all of its mandates for a local plan: 4% of an aggregator's profile.
- Fewer than 127 cores. The busiest 30 s exceed the goal of 64 even without headroom.
