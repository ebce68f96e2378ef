# The log archive

## Problem

Losing two of three disks ended the exchange in practice. With a million patients and 333 revocations a second, a backup of 31 s earlier lacked 10,608 records.
A restore could not know which revocations it lacked, so it suspended every mandate.

## Waiting or not waiting

Both designs write the same objects. [`asynchronous-archive.patch`](../variants/asynchronous-archive.patch) only removes the wait.

    fedfence bench journal/variants/archive-storm.json --archive bucket.json

The workload has 333 revocations and 67 audits a second for 30 s, and about one publication a second. The store was SeaweedFS 4.18, behind a proxy that held each response until 5 or 50 ms after its request.
The five series alternated three times, at commit `b2fe9a38`. **The 32-core machine was overloaded by other work**, so compare runs of similar load. Times are p50 / p99 in ms.

| Series | Load average | Revocation | Round close to version | Leader's CPU above a follower's, s |
| --- | --- | --- | --- | --- |
| No archive | 58 | 13 / 45 | 31 / 108 | 3.3 |
| | 94 | 59 / 780 | 156 / 865 | 3.2 |
| | 188 | 51 / 574 | 226 / 1,132 | 2.3 |
| Waiting, 50 ms | 53 | 77 / 129 | 206 / 268 | 5.2 |
| | 143 | 151 / 875 | 334 / 920 | 4.2 |
| | 96 | 82 / 163 | 213 / 400 | 5.2 |
| Not waiting, 50 ms | 70 | 13 / 39 | 28 / 103 | 4.9 |
| | 96 | 72 / 1,194 | 236 / 1,391 | 5.1 |
| | 196 | 92 / 582 | 184 / 1,056 | 3.8 |
| Waiting, 5 ms | 92 | 50 / 264 | 154 / 654 | 4.0 |
| | 107 | 108 / 1,262 | 279 / 3,283 | 4.3 |
| | 220 | 108 / 518 | 253 / 1,576 | 4.6 |
| Not waiting, 5 ms | 181 | 126 / 1,560 | 340 / 2,603 | 3.2 |
| | 118 | 55 / 449 | 120 / 516 | 4.8 |
| | 236 | 63 / 463 | 257 / 1,302 | 4.2 |

No run detached. Three runs under high load, one waiting and two not, had one or two short cohorts.

- In the least loaded runs, waiting for a 50 ms store added 64 ms to a revocation's median, and 175 ms to a publication's, which stores the model first. Not waiting added nothing.
- At 5 ms, the load hid the difference.
- Archiving cost the leader about 1.5 s of CPU in 32 s, with or without the wait.
- Five simultaneous runs of `reference.json` at scale 0.2 all failed at a load of 238, the one without an archive too. They say nothing about the main number, which remains unmeasured.

A later series ran all five side by side, at `12eb3d07`. Two more overloaded the machine in every variant, with latencies of up to seconds.

| Series | Revocation | Round close to version | Replicas' CPU seconds |
| --- | --- | --- | --- |
| No archive | 14 / 57 | 26 / 89 | 29.0 |
| Waiting, 5 ms | 37 / 114 | 76 / 296 | 32.6 |
| Not waiting, 5 ms | 14 / 59 | 29 / 166 | 32.7 |
| Waiting, 50 ms | 82 / 162 | 228 / 358 | 32.5 |
| Not waiting, 50 ms | 14 / 68 | 35 / 91 | 32.6 |

One simultaneous pair of `reference.json --scale 0.2` with a revocation limit of 250 ms passed on a shared machine, with the 50 ms store and without. The revocation p99 was 131 ms against 25.
**The main number fell by 10.6%, against a goal of 10%**: the replicas used 20 more CPU seconds, 15 of them the leader. The full scale, at which that cost is a smaller share, was not measured.

A later profile, at 310 calls a second with a mock store of 50 ms, put the archive at about 0.1 cores of the leader: 50 tail objects a second, of which the key encapsulation and the request are a fifth each.
That cost does not grow with the load, so by extrapolation it is 3 to 5% of the full `reference.json`. Nothing was changed.

**The ledger waits.** Without the wait, about 20 acknowledged revocations are outside a 50 ms store at any moment of this storm. A restore could then never keep the mandates, which is the archive's purpose.

`ScanRecords` read 5 million records, 1.2 GB, from the 50 ms store in 16 s, at a load above 150.

## Choices that were reasoned and not measured

| Choice | Instead of | Why |
| --- | --- | --- |
| Responses wait, in the server's interceptor | Delaying commit or apply | The detachment must commit while the archive is stalled. The replica only passes one position in its envelopes, which a third replica relays. |
| Aggregators wait too | Only clients | A surviving aggregator would nearly always know a position beyond the archive, and contradict a complete log. |
| Up to four overlapping writes, each from the confirmed position | Disjoint batches | A crash would leave gaps that look like damage. One write at a time would wait 1.5 requests on average. |
| Only committed records, under names that have their range and Merkle root | Conditional writes | A deposed leader can then only repeat what is true, on any S3 server. |
| A model is stored after its record commits, and before the record is stored | Storing candidates | Two candidates differ by a revoked patient's update. The price is that [later writes wait behind a large model](../bugs/revocations-wait-behind-archived-models.md). |
| A large model is uploaded before its command, under a key that is stored only after the commit | Deleting rejected candidates | It replaces the previous row for models of 256 KiB or more. An access key need not delete, a bucket may keep versions, and a leader can crash. |
| An event names its Raft term | Trusting the proposer | A deposed leader's replica forwards its detachment, which could follow the successor's heartbeat at once. |

## Wrong guesses

- The archive's end time was first that of its last record. But a write can land after the leader has given up on it, so only a heartbeat bounds the time of a detachment.
- A test that emptied the bucket once left it incomplete. The code allowed two causes: a follower could create the archive again before the leader noticed, and a write in flight could leave records without their model.
  Now only the leader creates it, and it trusts no records that it finds in a new archive.
- An idle ledger stayed attached to an archive that it could not refill, because no new record waited. The lag now starts at the archive's real end.

## Independent test

The tester was a model that wrote none of the archive. It followed every response and stream through the server's interceptor, and every timeout of a session. It found
[forgeable objects](../bugs/archive-objects-can-be-forged.md), [a position beyond the archive](../bugs/heartbeat-reveals-unarchived-position.md) and [an unnoticed empty mount point](../bugs/leader-archives-to-an-empty-mount-point.md).

These held in the code, and in the existing tests with stalled, full and emptied buckets and with SeaweedFS: receipts and their duplicates at any replica, versions, consent streams, failovers, detachment within 4 s, and reattachment.
On real processes with SeaweedFS and a gateway, eight writers listed the bucket after each receipt while one leader was paused and the next killed. No receipt preceded its record, in 12 runs.
A `Hold` response can reflect a revocation that is not archived yet, which only excludes an update. A failover during an outage starts the 2 s again.
