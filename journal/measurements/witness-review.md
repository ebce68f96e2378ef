# Review of the witness, and a recorded load

A model that wrote none of the product tested the [witness](../../docs/reference/witness.md) at 85f26b99. All programs were unchanged, and ran as separate processes on loopback.
Other jobs kept the machine's load between 50 and 260 on 32 cores, so the times are no benchmark.

## Bugs found

| Bug at 85f26b99 | Cause | Repeated | Control |
| --- | --- | --- | --- |
| A replaced replica that still runs, and one honest replica, cosign a second history. With the first replica list appended by hand, `verify` calls both histories confirmed. | `CheckCosignatures` accepts any list that the root has signed, and a cosignature binds no list. | 3 of 3, and 2 of 3 with an earlier script | With the current list, only one is confirmed. |
| A replica that was down follows a restore that lacks cosigned records. After the documented second restore, `pin` and `resume`, all three halt, until that one is replaced. | `verifyPeers` takes a halted peer's tree for a fork after every `resume`. | 3 of 3 | If none was down, all three cosign. |
| The witness stops within a second of a confirmation. A later restart of the ledger withdraws that confirmation, until the witness returns. | `saveCheckpoint` skips a save within 1 s of the last, and only a report calls it again. | 3 of 3 | If the witness runs 3 s longer, it stays confirmed. |

### After the fixes

The developer, also a model, ran the same scripts once before the fixes, and three times with them. Each control passed. No independent tester has tried the fixes yet.

| Bug | Before | After |
| --- | --- | --- |
| [A replaced key](../bugs/replaced-witness-key-still-counts.md). The script now copies both lines of each replica. | Two histories are confirmed. | One is confirmed. |
| [A lagging replica](../bugs/lagging-witness-halts-after-second-restore.md) | All three halt. | All three cosign after the documented steps. |
| [A restart](../bugs/restart-withdraws-confirmation.md) | Unconfirmed at all three ledger replicas | Confirmed at all three |

- After a halt that a peer caused, `verify --since` now reads the checkpoint in `halt.json`.
- A ledger and a witness from before the fixes started with their data. An earlier revocation was unconfirmed until the upgraded witness had reported, and then had three cosignatures.
- `promisecheck local --ledgers 3 --faults witness` had no violation in one run.

## Leads from other witnesses

| Lead | Tried | Result |
| --- | --- | --- |
| A witness that starts at size 0 never advances | The replicas ran for 10 s without a ledger. | Held. They were `disconnected` at size 0, and then confirmed a revocation in 0.13 s. |
| An idle log gets no new cosignature | 12 s without a record | The timestamp changes only at a restart. No document promises a fresh one, so a cosignature proves inclusion, and not that the checkpoint is recent. |
| The log assumes a larger size than one witness has | One replica was paused for 3,000 records. Another was then killed. | Held, 3 of 3. Unconfirmed with one replica, and confirmed within 0.23 s of the second's return. |
| A witness names a size beyond the log's own tree | Each ledger replica was cut off for 100 records while a witness replica restarted. One was wiped, and each was paused. | Held. No replica halted, and a healed ledger replica confirmed within 1.1 s. A ledger that was restored with fewer records halted the replicas that had them. |
| Two conflicting checkpoints at once are both cosigned | Two copies of one ledger took concurrent writes. The witness replicas were divided between them in four ways, one with their peers cut off. | Held, 6 of 6. Only one history was confirmed, and at least two replicas halted. |
| A witness cannot prove the split that it detects | `verify EXPORT --since` with the checkpoint of `halt.json` | Partly. It proves a fork that a ledger server showed. If a peer showed it, the file has only that peer's cosignature, at times of a smaller size, and `verify` refuses it. The two replicas' exports still prove the fork. |

These also held:

- Two complete restores: `unpinned`, and after `pin` the earlier revocations were confirmed again.
- Five rotations of the checkpoint key, one while the witness was down, and `authority rotate` and `retire`.
- The replacement of a wiped replica, and one after a key rotation.
- 99 restarts, three quarters by SIGTERM, during 38,784 records of `promisecheck remote`.

## The recorded load

**A new recorder and checker.** Three replicas and three aggregators in three sites, a gateway, a witness, and a log archive in SeaweedFS. 40 devices trained two studies, one with a model of 313 KB.
Twelve patients sent each write to up to three servers at once, and resent old ones. Nodes, sites, the archive and the witness were killed, terminated, paused, cut off or delayed.
Each run ended with the loss of every ledger disk, half a second after the archive was cut off, and a complete restore.

| Run | Faults | Acknowledged writes | Audits | Receipts | Versions | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 120 s | 16 | 1,682 | 791 | 490 | 52 | 0 |
| 240 s | 37 | 4,205 | 2,007 | 1,255 | 109 | 0 |

It checks equal receipts for copies, real-time order, that each audit has exactly the acknowledged writes, expiries, refusals, each receipt's root against the witness's log, and that the restore keeps every write.
Manifests were checked only by `verify`. Two starts failed on the tester's study file, and one run was stopped for disk space.

**[`promisecheck`](promise-check.md),** with three sites, checks P1 to P11. A further run was stopped for disk space.

| Run | Faults | Result |
| --- | --- | --- |
| 100 patients, 40 ms between sites, a restore | 47 | 15 violations. 11 were gaps in publication: rounds were aborted only for too few contributors. One was the final read's timeout, and three were versions whose parent it therefore never read. |
| 200 patients, 40 ms, the faults with those gaps | 10 | No gap above 13.1 s. The final read timed out again. |
| 200 patients, 6 ms, other faults, a restore | 23 | No violation |

The final read fetches every version and model in turn within 4 minutes. In the first run it progressed steadily, at 11 to 21 calls a second for each server, so that timeout is the checker's limit.

**Recent changes.**

- After 12 or 20 s without a majority, 24 of 24 runs of `patient revoke` ended within 1.4 s of its return. With one replica paused, 18 of 18 took at most 1 s.
- In 30 renewals of an invitation with a late copy of the cancellation, the old code failed and the new one worked.
- A private study refused three sample columns whose scale depends on single rows, and took their `ranges` instead.

Not tried: the portal, a saturated link, a held grant that is later rejected, a resent upload in the Python library, and a witness disk that is rolled back in place.
