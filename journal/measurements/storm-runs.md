# Runs of the storms after the archive, mirrors and sites

Every run is here, also those that failed or that a busy machine made useless. Times are p99 unless noted. The workloads are sized for 32 cores, and each of these runs had fewer.

## Before the fixes

At `8d38e1d0`, side by side on an otherwise idle virtual machine with 32 cores.

| Workload | Cores | Result |
| --- | --- | --- |
| `aggregator_loss.json` | 8 | Pass. Everything included, publish 68 ms, revocation 26 ms |
| `hot_study_storm.json` | 16 | Pass |
| `faults.json` | 8 | No violation, longest write 2.4 s. **Failed:** revocation 61 ms against 50, with a generator lag of 692 ms |
| `distant_site.json` | 16 | **Failed:** one cohort at 98.9% |
| `many_versions.json` | 8 | **Failed:** 120 late cohorts, and 2 of 31 counted rounds not on time |
| `majority_outage.json` | 8 | **Failed:** longest write 18.6 s, and 3 short cohorts |

## After them, on a starved host

At `5477c436`, with [overlapping waits for quota](../decisions/quota-waits.md) and [priority for a backlog](../bugs/slow-drain-after-majority-outage.md). Six runs shared the same kind of machine at a time, which was too many.
Its processors also waited 4,129 s for the host in 720 s, against 18 s in the first series. So the latencies say little about the servers.

| Workload | Cores | Generator lag | Result |
| --- | --- | --- | --- |
| `revocation_flood.json` | 10 | 7 ms | Pass, revocation 36 ms |
| `distant_site.json`, seed 101 | 8 | 1.4 s | No violation, and every cohort full. **Failed:** publish 3.3 s against 3 |
| `faults.json` | 6 | 2.0 s | No violation. **Failed:** revocation 167 ms. No time was left for 1716145b |
| `many_versions.json` | 10 | 2.7 s | **Failed:** 4,158 violations, and 39% of the counted rounds on time |
| `majority_outage.json` | 8 | 17 s | **Failed:** longest write 36 s, and 7 short cohorts. With one holder for each write, 27 s at a lag of 9 s |
| `three_sites.json`, seed 101 | 6 | 89 s | **Failed:** 84 violations, of which those read were short cohorts and a refused write |
| [The restore in a storm](../decisions/complete-restore.md#duration) | 8 | | Restored in 158 s, and not checked |

The first 180 s of `many_versions.json` then ran on 16 cores at a raised priority, beside a whole test suite on the same disk. No first round was late, and revocations took under 100 ms in most intervals of 5 s.
**It failed** with 195 violations, those listed being from two stalls, in which writes took up to 3 s and publications up to 8.6 s, without an election. The shared disk is the likely cause, which was not confirmed.
So the whole workload has not passed yet.

`faults.json` ran once beside 1716145b, on 8 cores each at a load average of about 400. Neither had a violation, and both **failed** their limits, so this shows no more than a similar failover.

| Build | Longest write | Revocation | Publish | Rounds on time | Included |
| --- | --- | --- | --- | --- | --- |
| `5477c436` | 2.9 s | 1,137 ms | 3.6 s | 92% | 97.4% |
| 1716145b | 3.2 s | 904 ms | 4.3 s | 90% | 95.9% |

## Generated faults

`aggregator_loss.json` at scale 0.15, with schedules 1 to 20 of `bench generate-faults`, at `3858f3c8`. The load average rose from 40 to 200 on 16 cores meanwhile.

- 18 had no violation. None met the limit of 50 ms for revocations. Schedules that remove the ledger's majority as rounds close also miss the workload's 98% of rounds on time.
- In schedule 4, a version lacked 15 of 37 acknowledged updates, at a generator lag of 27 s. In schedule 15, a replica refused 17 writes as unavailable, at a lag of 12 s.
  Stalls of that length are faults of every server that the history does not declare. **Neither was traced,** because their histories had been deleted by mistake. [A later check](release-check.md#three-earlier-observations) reproduced both with stalls.
- The last eight schedules, those two included, ran again on the starved host, at lags of 0.07 to 4.9 s. None had a violation.

## Other seeds of a simulation

`TestStudiesPublishWithAnyOneServerSlow/node=1` passes with its own seed, and failed with 23 of 150 others. [The cause](../bugs/lagging-coordinator-grants-no-quota.md) was found later.

## Not run

`commons_sites.json`, further seeds of the two workloads with sites, and the other files of `workloads/`.
