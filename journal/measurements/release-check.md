# The check of the promises before the release

The tester is a model. It wrote none of the product before this check, and one fix during it. It extended [`promisecheck`](promise-check.md), which records every call of
its clients during faults, replays the final log through its own model, and compares each reply with that model.

No run lost an acknowledged write, published a revoked update, or lost an accepted update to the failure of one aggregator. The check found one wrong turn count and one
slow failover, which are both fixed. All runs had 6 cores of a shared 32-core guest, whose host took up to 60% of their time. They show correctness, and say little about speed.

## Promises and rules

The brief's five promises are P1 to P5 of the [guarantees](../../docs/reference/guarantees.md). [The earlier entry](promise-check.md#promises) lists the rules for P1 to P8, devices, studies and access. They ran throughout. These are new:

| Promise | Rule | Check |
| --- | --- | --- |
| P9: a round that reaches its threshold is published | `P9/round-is-published` | An aborted round has fewer acknowledged updates with lasting consent than its threshold, unless it lacked a majority or two aggregators failed. |
| P9: also after the loss of a site | `progress/publishes-during-fault` | Each study has a version every 20 s. |
| P10: one aggregator's failure loses no update | `P10/no-update-lost` | Each acknowledged update with lasting consent is in the manifest, unless a second aggregator failed within 2 s of the first one's return. In an upgrade this starts 2 s after the second aggregator's. |
| P10: a loss is counted | `P10/loss-is-counted` | The round counts at least the missing updates as lost, or names a lost share. A failed aggregator's last second is exempt. |
| P11: losing every disk loses nothing, and nobody signs again | `P11/log-is-complete`, and all other rules | The clients keep running through a restore. Everything that they saw before it must be in the restored log, and their mandates continue in the model. |
| P4 comes before the archive and the witness | `P4/write-completes` | Each single write ends within 10 s of available majority. |
| A confirmation needs a majority of the witness, and there is one history | `witness/*`, `receipt/verifies` | No later write is confirmed while two replicas are down. One tree size has one root. The last revocation is confirmed after the faults. |

The new faults:

| Target | Faults |
| --- | --- |
| Aggregators | Each is killed or terminated in turn. Two are killed or paused. All nodes, or all replicas, stall for 25 s. |
| Sites | With five replicas in three sites, 20 ms apart, a site is killed, paused or cut off for 30 s, or its disks are wiped. |
| The archive | Every request fails for 12 s, or while the leader is killed. It is emptied. |
| All ledger disks | At peak traffic the archive fails for 0.7 s, so that it lacks the last records. Then every replica is killed and wiped, and the cluster is restored from the archive alone. |
| The witness | One, two or all replicas are killed, the last with the leader. All are paused for 30 s. Two are cut off. |
| Gateways | All are paused, or cut off in one direction, for 15 s. |
| An upgrade from 1716145b | A fault follows each node's upgrade. Patients change to the formats of cluster version 4 as soon as the ledger reports it. |

## Runs

Calls include refused ones, and each write of a batch. Lost updates are those that P10 permits: two aggregators had failed. The delay is the slowest single write, less the time without a majority.

| Servers | Faults | Calls | Fault stages | Versions | Lost updates | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `d3dc7bb0` | A trial with a restore, 100 patients | 119,109 | 3 | 115 | 0 | 1.5 s | 236 (a) |
| `d3dc7bb0` | Aggregators, archive, witness and restore, 100 patients | 916,388 | 26 | 1,056 | 12 | 4.1 s | 1 (b), 10 (c) |
| `d3dc7bb0` | Upgrade | not kept | 9 | not kept | 0 | 1.7 s | 6,699 (d) |
| With the fix of the turn count | Upgrade | 372,241 | 9 | 684 | 0 | 118 s | 1 (d) |
| The same | Sites and restore | 704,511 | 8 | 664 | 0 | 2.7 s | 0 |
| The same | One half of all faults, and revoked nodes | 2,568,270 | 46 | 2,872 | 27 | 4.9 s | 4 (e) |
| The same | The other half, and restore | 2,694,906 | 43 | 3,400 | 60 | 3.3 s | 5 (e) |
| `906ed3bb` | Four gateways, 100 patients | 176,488 | 5 | 300 | 0 | 11.7 s | **3** (f) |
| `d3dc7bb0` | The control for (f) | 88,175 | 2 | 219 | 0 | 4.0 s | 0 |
| `c1c4619e` | Four gateways | 408,658 | 10 | 673 | 0 | 6.8 s | 0 |
| `c1c4619e` | Upgrade, aggregators in turn, overlapping faults | 664,778 | 12 | 1,088 | 120 | 1.6 s | 0 |
| `ac669875` | Shard 0 of 5, beside the next run | 1,186,124 | 24 | 950 | 35 | 4.3 s | 1 (c) |
| `ac669875` | Shard 3 of 5, and restore | 1,138,515 | 19 | 1,100 | 0 | 3.7 s | 0 |
| `1573cb60` | Shard 0 of 5, alone | 1,236,161 | 24 | 1,534 | 0 | 3.1 s | 0 |

That is 12.3 million calls in 231 fault stages, without the run whose counts were not kept, and five restores.

- **(a) Mistakes of the checker.** After the restore it signed named revocations with the cluster's ID instead of the exchange's. It also required a recent checkpoint in a receipt, where a cosigned one is older.
- **(b) A wrong rule.** By the recorder's clock a vacancy turn came 2 ms before the window's end, which is in ledger time. In the same trace, ledger time was up to 30 ms ahead. The rule now takes the ledger time of the reply, up to the documented 250 ms. That trace lacks this time, so it was not checked again.
- **(c) Gaps of over 20 s between versions, in rounds that missed their threshold.** `P9/round-is-published` held in both runs. Those that were traced are of two studies. With 100 patients, one gets 13 to 18 of the 20 contributors that it needs.
  The other has rounds of 200 ms, which starved devices miss: in the minute before its one traced gap, too, it published only 9 of 91 rounds. The rule is unchanged.
- **(d) The workload was written for an older release.** It sent formats and expected an audit field that 1716145b lacks. The ledger applied 23 such rejected writes when they were resent after the upgrade: a client must choose the format by the cluster version. Then one forged grant without a validity got no final answer, [as documented](../../docs/reference/device-protocol.md).
- **(e) Two wrong rules.** Five receipts had a cosigned checkpoint from before a rotation, under the new key. The documents allow that, and `fedfence verify` accepted the four that were tried. Four replicas had generation 0 of the secret after a restore, which creates new secrets. Both traces pass with the corrected rules.
- **(f) A fault of the product, fixed in `4664d977`.** A gateway that heard the leader but could not reach it kept telling writes to stay. It came with the [fix for overdue writes](../bugs/overdue-writes-flood-voters.md).

## Three earlier observations

Their histories were lost, so each cause below reproduces the symptom, and is not proven for the original run.

**Acknowledged updates were missing from a version,** in [generated schedule 4](storm-runs.md#generated-faults), at a generator lag of 27 s. The runs below stopped every process of `aggregator_loss.json` at scale 0.15 with SIGSTOP, across a round's close:

| Stall | Result |
| --- | --- |
| 27 s | One version lacked 50 of 167 acknowledged updates. Its round counted 50 as lost. |
| 27 s, and 1.5 s more for two aggregators | Ten versions lacked 683 of 2,131. Their rounds counted 701 as lost, and none fewer than it lacked. |
| 15 s, and 1.5 s more for two aggregators | None was missing. |

A round must be published within 30 s of its close, or its duration if that is longer. In the last 10 s a coordinator awaits no silent aggregator, and one that has just resumed can miss the timeout of 100 ms.
Both holders have then failed, so this is outside P10, and the loss is counted. A wait that late would risk the abort of the whole round, so the code is unchanged.

**Writes were refused as unavailable,** in schedule 15, at a lag of 12 s. The three stalls above caused no such refusal. A stall of 12 s from which two replicas resumed 6 s after the third caused at least 99.
The third had no majority, so P4 allows the refusal, which is retryable. `bench` reports it because the history does not declare the stall.

**One wrong turn count, two writes of 16 s and 25 gaps between versions,** at a load average of 570. Reading the code gave a [cause for the turn count](../bugs/retried-publication-omits-turn.md), which is fixed. No run here had that violation.
No valid single write took over 6.8 s, apart from (f). Gaps recurred only as (c).

## Generated fault schedules

Schedules 1 to 20 of `bench generate-faults`, for `aggregator_loss.json` at scale 0.15 and at `d3dc7bb0`, ran three at a time. They had 166 faults and published 295,839 updates. None violated the invariants on lost updates or refused writes.
Schedule 16 had one violation: a round selected 44 devices for a cohort of 45, from a supply of 50. Its generator lagged by 6.4 s, and it was not traced.
All 20 missed an expectation of the workload, at generator lags of 1.1 to 10.6 s, so they do not show its limits on latency.

## Not checked

- A bucket as the archive, damaged objects, an incomplete restore, and a restore that uses a witness's export. The archive was a local directory.
- A dishonest ledger or a lost disk at the witness. The cosignatures were verified with the product's own `protocol` package.
- Round trips above 260 ms, and models above 4,099 parameters.
- An archive, a witness or sites during the upgrade, and clients of 1716145b.
- Power loss, full disks, the portal, the dashboard, the Python library, linked devices, and every target for speed.
- The other areas that [the earlier entry](promise-check.md#promises) lists as not checked.

## Repeating it

These can run at once on 32 cores. The rules on delays and gaps need an idle machine.

    go run ./test/promisecheck local --ledgers 3 --seeds 3 --shard-count 5 --shard-index I    # I from 0 to 4; --restore with 3 and 4
    go run ./test/promisecheck local --ledgers 5 --site-round-trip 20ms --faults 'site$' --restore
    go run ./test/promisecheck local --ledgers 3 --gateways 4 --faults 'gateway$'
    go run ./test/promisecheck local --ledgers 3 --upgrade-from BINARY_OF_1716145b --faults '^mirror-.*turn|^kill-all$|^overlap'
