# Fault runs on real processes

## Generated schedules

Seeds 1 to 20 were fixed before the first run. Each schedule replaces the faults of `faults.json` and keeps its limits:

    fedfence bench generate-faults workloads/faults.json --seed N > faults-N.json
    fedfence bench faults-N.json --connections pooled

Each ran on its own 8-core machine. The workload is sized for 32 cores, so per-device runs used `--scale 0.5`. The per-device series of `87f95f7`
ran at full scale, three at a time on one 32-vCPU machine, and that of `9d78326` two at a time. Every series is listed.

| Commit | Mode | Passed | Failures |
| --- | --- | --- | --- |
| `2915923` | Both | Few | The recorder took a ledger rejection for a lost reply. Seed 13: a wiped replica replayed its log for 4 s and refused writes (invariant 9). Several publish p99s. |
| `2ffe319` | Pooled | 19 | Seed 17: invariant 10 in a round that the end of the run cut short |
| `2ffe319` | Per-device | 17 | Seeds 1 and 18: revocation p99 55 and 87 ms. Seed 7: publish p99 3.0 s |
| `c6d90ac` | Per-device | 18 | Seeds 14 and 17: revocation p99 53 and 95 ms, with a generator lag of 42 and 78 ms. Seed 17: publish p99 5.2 s |
| `16dd4cf` | Pooled | 19 | Seed 1: publish p99 1.5 s |
| `d16981f` | Pooled | 20 | None, but with a [weakened check](#waits-for-pooled-connections) |
| `87f95f7` | Pooled | 17 | Seeds 1, 7 and 9: publish p99 1.3, 2.3 and 3.4 s |
| `87f95f7` | Per-device | 16 | Seeds 7, 9 and 17: publish p99 2.4, 2.0 and 5.1 s. Seed 16: revocation p99 66 ms, mostly from 1.5 s in which the generator lagged by up to 65 ms |
| `9d78326` | Per-device | **20** | None. Publish p99 was 37 to 104 ms, and revocation p99 14 to 44 ms |

No series from `c6d90ac` on has a violation. `faults.json` itself passed at `87f95f7` and `9d78326`. What changed between the series:

- Rejections are recorded as refusals, a small ledger retains less of its log, and a recovering replica relays writes.
- The generator cancelled check-ins that were waiting to retry when the run ended, and the checker counted them as covered. They now
  retry until the round closes. A model that did not write the change confirmed that the test is as strict.
- Publication no longer [waits behind large batches](../decisions/publication.md#smaller-batches-around-a-close) of device requests.

**Publish p99 can fail by chance, and that is not fixed.** A round is measured if it closes outside a recovery window. One that closes a
few milliseconds before a fault starts is measured, but publishes only after the fault: seed 17's logs show two studies
in the middle of a publication as all replicas were killed. A run measures about 135 rounds, so two such rounds set the p99. Faster [publication](../decisions/publication.md)
makes it rarer, and nothing else does without changing the test.

Seeds 1, 7 and 17 were run again with their histories and logs, on 8 vCPUs of a busy guest. `3b38a36` also logged each publication step.
All four runs passed without a violation, so they show the mechanism and not the earlier misses. Each had 115 to 132 measured rounds.

| Seed | Commit | Mode | Slowest measured round | Its cause | Second slowest |
| --- | --- | --- | --- | --- | --- |
| 1 | `791d3f0` | Pooled | 1,692 ms | Closed 12 ms before a partition that left no majority for 1.28 s | 97 ms |
| 1 | `3b38a36` | Pooled | 1,754 ms | Closed 15 ms before that partition, which cut off its `Publish` | 70 ms |
| 17 | `3b38a36` | Per-device | 6,435 ms | Closed 4 ms before all replicas were killed for 5.5 s | 118 ms |
| 7 | `3b38a36` | Per-device | 87 ms | No fault | 80 ms |

Each slow round lost its majority for longer than the limit of 1 s, and published 0.4 to 0.9 s after the majority returned. No measured round
was slow after a window or while a single server was down. In seed 1, a first round and the partition are both due at 6.0 s, so one more
such round fails the run. An outage also aligns the studies whose rounds close during it, so a later fault can hit several at once.
A fifth run, seed 17 at `791d3f0`, was stopped in its first minute to free the cores.

The per-device series of `87f95f7` kept its histories, so it shows the misses themselves. In its 21 runs, 20 measured rounds took over 0.5 s, and **each had closed 2 to 89 ms
before a fault**. In 14 that fault removed the majority for over 1 s, so no system could have met the limit once it started. Seed 7 had six aligned studies close 17 to 36 ms before one pause.
Three rounds waited the collection's 1 s for a paused or partitioned aggregator. Three lost their leader, and took 0.5 s after a kill, 0.9 s after a pause and 2.8 s after a partition.

The 21 runs of `9d78326` had 2 such rounds: 1.8 s in seed 1, whose first round and partition are both due at 6.0 s, and 1.05 s in seed 9. Both runs pass
because a run's p99 omits its slowest round. Part of the fall from 20 to 2 may be due to the less loaded machine, and to chance: each seed ran once.

## Separate machines

Three 4-core machines ran a replica and an aggregator each, at `cc24881`. A fourth ran the load of `faults.json` for 450 s,
per-device. The faults were a power loss of each machine in turn, which included the leader, and of all; each machine cut off, and then all from each
other; each disk capped at 10 operations a second; and a destroyed machine, replaced by an empty one.

There were **no violations** in 809 versions with 498,553 updates and 36,262 revocations. 95.5% of the rounds were on time. The run missed
two expectations: revocation p99 was 282 ms, and one write took 4.8 s. The generator's machine was saturated, with a lag of 1 s at p99.
The [independent check](promise-check.md) repeats these faults on the final code.

## Waits for pooled connections

From `eabda66` on, a pooled attempt's recorded interval included its wait for a connection, of up to 60 s. That loosened invariants 8 and 9 and the real-time
clauses of others. Since `25ca68c` the interval starts after the wait. A model that did not write the change compared each rule, and found all at least as strict as before `eabda66`.

It also found that the pooled test remains easier in one way: the wait does not count in the attempt's timeout. The report therefore has `max_connection_wait_ms`,
which passed 1 s in 4 of the last 20 pooled runs, at most 1.6 s. Per-device runs have no such wait, so they are the ones that follow the workload's rules exactly.

A second such review covered the changes up to `87f95f7`, and found no rule or limit weaker. A pooled client now sends at most 32 audits to a replica at once
instead of 256, so pooled runs with many audits are not comparable with earlier ones. Histories written at `25ca68c` have format version 2 but another layout, and cannot be checked again.

## Ports of the promise check

One CI run failed because an aggregator of `promisecheck` exited five times in 1 s after its start. Its log was deleted with the test's directory. The check chose ports without
reserving them, in a range that overlaps that of `internal/freeport`. Binding one of them for 1.1 s gave the same failure, and none once the check reserved its ports.
A model that did not write the change found the test as strict as before.
