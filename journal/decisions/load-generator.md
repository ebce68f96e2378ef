# The load generator

## Problem

The generator drew 1.25 cohorts of check-ins per round, while the shipped library checked in every enrolled device: 1.9 connections
per update in the benchmark, against about 6 in use. With appointments the servers choose who checks in, so a cohort check that
counts check-ins would also pass an exchange that invites nobody.

All figures are from one shared 32-vCPU machine on which other work ran, one run each unless stated.

## Decisions

- **Every device has a `client.Session`,** driven from a heap of timed tasks. A `Participant` per device was not built:
  it needs a goroutine for each of the Commons' 2 million, and it enforces consent, which the benchmark's devices must not.
- **The checker derives execution windows** from the seed and the patient's ID, so opportunities do not depend on the generator either.
- **The checker computes `supply`** from the exported ledger and the seed. Had generators recorded it, a lagging one would lower the bar.
- **Each contribution has the default charge,** and the budget is a multiple of it. Dividing the default budget by a large
  `max_contributions` would raise the noise until one update's residue fell below the resolution of float32.
- **The history holds noise seeds, not noise,** which would take 3 bytes per parameter and version. The checker therefore shares
  the sampler with the servers, and measures the variance of its output independently.

## Where the generator was the limit

A new connection costs the generator 0.8 to 1.0 ms, a third of it in the TLS handshake, and an aggregator 0.5 ms.

| Symptom | Cause | Change | Gain alone |
| --- | --- | --- | --- |
| `aggregator_outage.json`: 1,672,000 dials without a file descriptor | Rebooked devices keep their connections, also those that the server has closed | 6 shards instead of 2, and a sweep for closed connections | 142,000 such dials. The two were not measured apart. |
| Lag p99 of 17 ms at 3,600 connections a second | Each selection retained its response, and collections were frequent | Release the response, and collect at 300% growth | 1.5 ms. Collection fell from 11% to 5% of CPU time. Not measured apart. |
| Revocations took seconds while the replicas were idle | They waited in the generator's run queue behind device handshakes | Device tasks start only while that queue is short | Three alternating pairs on a saturated generator: revocation p99 of 1,969, 4,444 and 6,767 ms became 55, 64 and 70 ms. |
| `hot_study_storm.json` lagged with idle cores, and missed a cohort | Setup gives each shard consecutive mandate indexes, and first appointments followed the indexes, so two of five shards sent a whole cohort | Shuffle the first appointments | Lag p99 fell from 3,850 to 7 ms. Excluded updates rose from 9,400 to 30,000, because shards without uploads had revoked at random. |

Wrong guesses: the lag was first blamed on the other work on the machine, and then on page faults, which a profile put at 3%.
A stride modulo the enrollment gave the last row's figures, but was replaced: one later grant would change every rank at an aggregator.

With sessions, the first 95 s of `phones.json` took the generators 5.5 cores and 9.4 GB. About 125,000 devices are inside a window at time 0, and the
library sent them all at once, so the lag reached 11 s. It was below 0.3 s from second 30 to 80. The generator does not spread those devices: when they come is the library's decision.
In the first 45 s of `commons.json`, with 2 million devices, the lag p99 was 8.7 ms.

## The rolling upgrade

- The released generator ignores `retry_after_ms`. In oversubscribed studies its devices came before their appointments, and
  cohorts were 94 to 98% full. That variant now selects every device, and eight released `device run` processes cover oversubscription.
- The first workload, 42,000 mandates with 3 to 4 s rounds, overloaded the generator while the released aggregators ran, and was cut to 16,800.
  With current clients on 12 cores it then had no violation, but missed its revocation p99 of 250 ms twice, with 290 and 259 ms.
  On 24 cores it met every expectation, but two first rounds selected 204 devices for a cohort of 200. Every aggregator still ran
  the released build, whose recount forgets a block of quota that is granted meanwhile.
  The next run of the unchanged test, at `a45416a`, passed with both kinds of clients.
