# Restart time

## Problem

With 2 million patients and 3.2 million mandates, a restarted replica took 5.8 to 15 s to serve, against a target of 10 s.
Opening the ledger ran three sequential scans, and then filled two maps of all patients.

## Options

The patient tables are now 256 shards by the first byte of the ID. Each shard and each study's mandates load in parallel.
No stored format changed. IDs that share their first byte would load on one core.

Times to open the ledger of `workloads/commons.json` on 4 cores of a shared AMD EPYC guest, in three alternating runs:

| Option | Seconds |
| --- | --- |
| Before | 3.00, 2.91, 2.11 |
| Shards, with two malloc arenas | 1.09, 1.17, 1.18 |
| And each study's index allocated once | 0.99, 1.16, 1.21: within the noise |
| The same with the default arenas (chosen, later without that allocation) | 1.12, 0.95, 1.22 |
| The same with one arena | 1.04, 1.25, 1.39 |

About half of the remaining CPU time is in Pebble's iterators.

## Result

One of three idle replicas is killed and restarted on 4 cores. It has missed no writes, so catching up is not included.

| Build | Seconds to `/readyz` | CPU seconds | Peak MiB until then |
| --- | --- | --- | --- |
| Before | 2.82, 3.62, 3.57 | 6.4 to 8.3 | 970 to 1,034 |
| After | 1.47, 1.57, 1.57 | 4.1 to 4.6 | 786 to 789 |
| After, without cgo | 1.61 | 5.0 | 824 |

With 20 million patients, under load on 8 cores and after an outage of 300 s in a storm, a replica served after 37 s, of which it spent 27 s applying the log.
It needed no snapshot: the retained log was bounded by 32 MiB, which that storm replaces in ten seconds, and now grows with the ledger to 512 MiB.
A restart under load with 2 million patients was not measured again.
