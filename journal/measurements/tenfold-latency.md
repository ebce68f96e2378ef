# The revocation tail at ten times the Commons

## Problem

The [first complete run](third-measurements.md#separate-machines) had a revocation p99 of 821 ms, against 50, because its gateways saturated.
[Cheaper storage](../decisions/storm-storage.md) and 14 gateways ended that. **Two more runs still missed the limit**, and each was stopped
about 100 s into the storm. They have no report and no check of invariants.

## Runs

The shares are from the gateways' `fedfence_ledger_consent_write_seconds`, for the 42 s from the storm's start, before the leader is killed.
A client adds about 11 ms, so the limit allows 1% above about 39 ms. Each machine had two more cores than its server, for the network's tunnel, except the first run's aggregators, which had one more.

| Run | Cores: voters, gateways, aggregators | Above 32 ms, by gateway | Above 64 ms, by gateway | The slowest gateway, above 64 ms | Cohort capacity |
| --- | --- | --- | --- | --- | --- |
| `88a8957` | 3 × 5, 14 × 4, 28 × 2 | 4 to 24% | 2.3 to 3.7% | 22% | **0.66** |
| The same servers: 15,000 revocations a second alone, pooled | | 0.7 to 2.0% | 0.2 to 0.3% | | |
| `20da4b5` | 3 × 3, 7 × 4 and 7 × 3, 35 × 2 | 28 to 66% | 6 to 12% | 82% | 1 |

Replicas peaked at 4.8 to 4.9 GB until the stop, where the complete run had 6.0 GB.

- **28 aggregators are too few, although one used only 0.9 of its 2 cores.** It got 3,500 connections a second, which saturates a tunnel. Three quarters were
  the [standby of a study's first rotation](../decisions/sessions.md), and were declined.
- **35 aggregators leave the ledger too few cores.** All gateways were slower in the second run, those with 4 cores too. That points to the leader with 3 cores, but no run isolates it.
- **One slow gateway decides the p99.** It gets a fourteenth of the writes, because a new client cannot know that it is slow. In the second run, its host took about half of its CPU time.
- **Serial apply is half busy** at 15,000 revocations a second, so a stall takes as long again to drain. Inserts into Pebble's memtable are 54% of it.

## Changes between the two runs

The storm alone had almost no tail, so rounds were the suspect. In a storm, the leader checks a manifest three times: for the rejected attempt, for the hold, and for the publication.
Each check missed the cache for every contributor, and all writes waited for it.

| Change | Alone |
| --- | --- |
| Each block of 512 mandates keeps the bounds of its entries. If the bounds cover the round, the fence reads only the block's bits | `BenchmarkFindUncovered`, alternating: 63 / 56 / 57 ns per contributor before, 7.3 / 6.6 / 7.9 after. With an expired mandate in every block: 58 / 55 / 52 and 58 / 47 / 54 |
| A study keeps its largest spent budget, and reads no other while that one allows a contribution | Not measured. Such reads were 40% of a check in the profile |
| The leader marshals envelopes into the connection's buffer | Not measured. Marshalling allocated 48% of the leader's bytes |

The benchmark's machine was busy. With warm caches the old check took 9 ns. The second run changed the cores too, so it does not show what these changes gain.

## Not tried

- Overlapping an entry's memtable inserts with the next entry's apply. That [came later](../decisions/replica-loop.md#apply).
- A second attempt at another gateway after a short delay.
- Loading views from followers. All 35 aggregators load theirs from the leader, which took 6 minutes with 3 cores.
