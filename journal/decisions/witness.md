# The witness

## The problem

Every ledger replica holds the checkpoint key. An operator could show a patient a history with the revocation, and train on another without it.
`verify` finds that only if somebody compares two checkpoints. Secure aggregation also needs a second organization that knows the one true history.

## Decisions

**No consensus.** Each replica's log only grows, and two majorities of three share a replica. Raft among them would add elections and a second
recovery protocol, and would order nothing that the ledger has not ordered.

**Cosignatures are pushed, and not replicated.** A record for each would need a cosignature of its own, without end, and would pass through the path of consent writes.
If the ledger fetched them, a receipt would wait for another organization. So each witness replica reports to every ledger replica and gateway, each of which
keeps the largest checkpoint with a majority. The first draft kept that in memory only, so a restart during an outage of the witness would have withdrawn confirmations. It is now
also a file, without fsync. The witness changes no rule of apply, and needs no cluster version.

**The replicas cosign common sizes.** They commit different batches, but a C2SP proof has one checkpoint. These options were compared on paper only:

| Option | Why not |
| --- | --- |
| One inclusion proof per replica | No standard tool reads it, and each client needs three proofs. |
| A replica also signs the sizes that its peers have signed | One more round trip. `cosignature/v1` also states that the tree is the largest that the signer has seen. |
| Sign at boundaries of ledger time | Ledger time stands still while no majority confirms the clock. |
| **Sign each size that results from clearing low bits of the new size** | Chosen. It needs no communication. |

With batches of at most g records, all replicas sign every multiple of the next power of two, so a common size is less than 2g behind the slower one. A property test checks that.
An idle ledger's head is signed by all.

**The replica list travels in the receipt,** as a signature line that other verifiers ignore. A client pins only the root key, and a replaced replica needs no new cluster file.
The exchange's root names the witness in a statement, but a client keeps the witness of its own file, because the operator is the party that it distrusts.

**Each cosignature is bound to its list** by a second signature, because [any list that the root has signed is accepted](../bugs/replaced-witness-key-still-counts.md).

**The portal's server verifies.** A position in the audit would have been cheaper, but is the operator's word. The server is as trusted as the script that it serves,
and it shares the Go client's code. The page fetches a receipt only for a revocation that it shows.
The first version returned only a boolean, so an audit could have presented the patient's cosigned grant as a revocation. The page now compares the record's time and revoked studies.

**Every new key needs both peers,** also at the first start. A copy of an unused replica directory is a rollback to size 0, and only the peers can tell it from a first start.
A restart needs one peer, so that a majority can return without the third. The replay starts after their answers, because it would otherwise hide a short log from their evidence.
`replace` first asks the replicas for their list: an outdated witness directory would otherwise bring back a dropped key.

**A head file commits the log.** With a log alone, a start cannot tell a torn tail from lost records, and truncating the latter is a silent rollback.
It costs two more fsyncs per batch. The ledger sends at most one message in 50 ms once a replica has caught up, and queued messages share a commit.

**The log is a ledger export.** `witness export` adds only the header, so `verify` reads it, and `restore` needed one reader, which also takes an auditor's export.
Giving the operator the replica's directory instead would have disclosed the cosigning key.

**A restore that lacks cosigned records is a fork.** An override for the administrator was rejected: it is the second history that the witness exists to refuse.

**Snapshots follow their cost.** One is due when the replay since the last has taken 4 to 8 times as long as writing that did. The random factor keeps the replicas from pausing together.

## Room for masked rounds

The root signs tagged messages, so daily certificates need only another tag. The list has each replica's address and TLS key. The peers' answer has the size and root that a release
must compare, the stored hashes give the root at any position, and `audit.Replayer` holds the state of the replay. The status call authenticates no caller, so secrets need another route.

## Measurements

`TestWitnessCatchesUpAndRestartsFromItsSnapshot`, one run each, two cores per process, one ledger replica, loopback. The machine had a load of 44 to 124 on 32 cores.

| Records | Lag when idle, median | Lag during bulk writes, median and maximum | New replica | Restart after SIGTERM; SIGKILL; without a snapshot | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 1,131 | 46 ms | | 0.19 s | 0.15 s; 0.17 s; 0.17 s | 65 MB |
| 300,429 | 46 ms | 55 ms, 0.69 s, at 12,800 records/s | 7.1 s | 1.2 s; 2.8 s; 5.4 s | 216 MB |
| 801,089 | 47 ms | 60 ms, 1.15 s, at 14,000 records/s | 17.3 s | 3.7 s; 9.4 s; 15.6 s | 677 MB |

The idle lag is mostly the 50 ms between messages, because the test revokes again at once. A replica used 45 µs of CPU time per record.
A revocation took a median of 3.0 ms with all three replicas paused, and 2.6 ms with them running (50 each, the largest ledger).

Loading the snapshot is linear in the live state: 9 µs per patient, or an estimated 20 s for 2 million. A format that loads lazily would need another state than that of `verify`.

## Independent test

A model that wrote none of the witness followed the manual with three separate processes, on a ledger of up to 5,600 records.

| Tried | Result |
| --- | --- |
| All three replicas paused | `patient revoke` took 0.18 s. Its receipt was unconfirmed with no or one replica running, and confirmed with two. |
| A flipped bit in `records`, an empty `head.json`, a deleted data directory | `lost` each time, and `witness replace` brought the replica back. |
| A flipped bit in `records` before the snapshot | The replica cosigns, and `witness export` refuses. |
| Damaged `hashes` | Repaired at a start. While running it was [a false fork](../bugs/damaged-witness-hashes-report-a-fork.md), which is fixed. |
| The restore of a complete log | `unpinned`, and after `witness pin` two replicas confirmed an earlier revocation again. |
| A restore from a backup that lacks cosigned records | All three halted with a fork. A second restore with the export, `pin` and `resume` brought them back. |
| A replaced replica after both restores | It replayed the whole log, and cosigned. |

An invalid record was not tried by hand: `TestInvalidRecordHaltsTheWitness` has one.
With one replica down, `witness status` failed with "2 are cosigning, and 2 are needed". It now says that one more failure would leave revocations unconfirmed.

## Open

- Records before the snapshot are read again only by `witness export`, so damage there stays unnoticed until then.
- Go's and Python's check proves a write of the patient at a position. A caller that distrusts the position itself must compare the record, which Go returns and Python does not.
- Only models have tested this.
