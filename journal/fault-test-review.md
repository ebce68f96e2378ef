# Review of nine changes of tests

The reviewer is a model that wrote none of the product or of these changes. It then extended [the promise check](promise-check.md).

| Change | Verdict | Reason |
| --- | --- | --- |
| The promise check's faults on the one supervisor, `f559196` | **As strict** | Rules, scenarios and random draws are the same. A node now has 10 s after SIGTERM, not 60 s, and a failure status at shutdown is an incident. The proxy drops a connection that was opened and abandoned within one partition, which had carried only a TLS ClientHello. |
| A budget for the promise check's studies, `bef95e1` | **As strict** | The default budget would have stopped studies. Versions must now also match their configuration. No run reached the new budget, so a further study now exhausts its own. |
| The rolling upgrade's load in four processes, `c472c09` | **As strict** | The workload, seed, limits and checker are the same, and all shards' histories are checked. More of the load reaches the servers. From the code: the reviewer did not run it. |
| Its variant `released_clients` | **Less strict than the original, which cannot pass** | The released generator ignores `retry_after_ms`. With every device selected, the cohort limit cannot fail, and it has 15% of the mandates. Consent, models and latency have the same limits. |
| No minimum cohort on real processes, `0ee1f67` | **Less strict; now closed** | See below. |
| The weight cap in the oracles, `3a09878` | **Less strict in the simulation; now closed** | See below. |
| The tests of segments, `57ab068` | **Less strict; now closed** | The repair test damaged whichever of two segments sorted first, and read no model. It now damages both, and reads both. The test of the object store is as strict. |
| The large model's tolerance, `a034e76` | **Less strict, as the product is** | One weight may be off by 1/125, not 1/10,000, because it is sent in 8 bits. The mean and the statistic keep 1/10,000, so a bias or an update of zero still fails. |
| Smaller studies in two tests of first appointments, `8005da1` | **Less strict; mostly closed** | They now avoid aligned turns. The test of those now also requires the spread over mandate indexes. It checks the standby at one load, not three. |

## Cohorts

`TestCohortsFillInRandomWorkloads` requires the same 99% in the first half of each round, for 150 workloads. It runs only package `schedule` and the pacer, and models
quota and the exchange of bookings. The same commit also lengthened the rounds of `tiny.json` and lifted its audit limit. Both were timing, and `bench` keeps the default of 99%.

`TestEveryCohortFillsInTheFirstHalfOfItsRound` now requires 99% of the production aggregators and coordinator, on a simulated clock. It fails if the coordinator gives out 90% of the quota.
Its devices use API version 1 and `retry_after_ms` in oversubscribed studies, which `released_clients` leaves to eight devices.

## The weight cap

The promise check computed the cap from the manifest. The simulation read it from the `Publish` record that it checked, so any cap passed. It now computes the cap too.

Neither oracle had much to check, because uniform weights are almost never capped. With weights over four orders of magnitude, the promise check
found [a violation of P6](promise-check.md#with-study-management-keys-gateways-and-segments) in its first run, without a fault. `TestRandomFaultsWithSkewedWeights` is new, and the earlier seeds are unchanged.

## Exemptions that the promise check lost

- **Early selections,** as [the third review](third-review.md) asked. Only a restart of all aggregators excuses one turn per patient and study, and only a partition
  between them, a pause or a revocation of one excuses three. The two scenarios with 50 overlapping faults also get three in all, which is stricter than the promise.
- **Coverage on later audit pages** must be that of the first page's position.
- **A node with a corrupted file** could exit for any reason in the rest of the run. Its log must now name the corruption.
