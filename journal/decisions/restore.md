# Backup and restore

## Problem

A restore takes the ledger back. Revocations after the backup are lost, so restored mandates cannot be
trusted. Ending them is easy. The hard part is that the ledger then assigns positions, mandate indexes,
study IDs and round numbers a second time. Reading the code for what depends on those showed:

- A grant's only protection against replay is the previous position that it names. A lost first grant
  names 0, and is valid again. Any other lost grant is valid if its position happens to recur.
- Clients ignore a receipt below the highest position that they know, so they would ignore a new grant.
- A ticket is a MAC of study, round and mandate index. All three recur.
- An aggregator refuses a view that moves back, and a surviving replica's longer log would win a cold start.
- One checkpoint key would sign two different trees of the same size.
- A revoked credential would be valid again.

## Options

| Option | Why not |
| --- | --- |
| One record that ends all mandates, same cluster | Solves none of the six. A second restore of the same backup even gets the same position. |
| Skip positions past any that could be lost | Positions are Merkle leaf indexes, and dense in the export, the checker and the receipts. It also leaves the other identifiers. |
| A restore epoch in each grant | Changes the signed format in three client libraries, and solves only the first two. |
| **A new cluster ID, authority and keys** | Chosen. |

Every signed payload, ticket and TLS session already depends on the cluster ID or on its keys, so the last
option solves all six with no new check on the write path. Its cost is that clients need a new
`cluster.json`. Patients have to act after a restore anyway.

Not solved by any option: a lost key rotation makes the replaced key valid again. Only the registrar knows of it.

The restore record lists no mandates, because millions would exceed every message limit. It keeps the time of the
preceding record, because the operator's clock is not confirmed by a majority and could expire every later mandate.

## Backup format

A Pebble checkpoint would restore faster, but it needs a new streaming procedure, ties backups to the storage
format, and is copied whole each time. Records and models already have resumable, linearizable procedures, and
never change. So a backup is a prefix of the export, and a later run appends. A restore replays it through the
state machine and compares every resulting record, which also checks the backup.

## Measurements

One run on 12 cores of a machine with a load average near 90. The ledger had 300,015 records
(150,000 patients with one mandate each) and three models.

| Step | Time |
| --- | --- |
| First backup, 55 MB | 1.9 s |
| Next backup, nothing new | 0.05 s |
| `backup verify` | 1.0 s |
| `restore` to three replicas, with 132 MB of memory | 7.1 s |

Each model costs two fsyncs in the backup, and more in the restore. A history of millions of models was not measured.

## A surviving replica

With two of three disks lost, a restore dropped the revocations and earnings since the last backup, although the third disk held them.

| Option | Verdict |
| --- | --- |
| Force the survivor to lead alone | It may lack acknowledged revocations, and would keep the cluster ID. That has all six problems above. |
| Restore straight from the survivor's state | A second path into a new cluster, without the replay that checks every record. |
| **Append the survivor's records to the backup** | Chosen. `restore` is unchanged, and several survivors can be added in turn. |

How much of the log to take was decided by a test, which kills both running replicas after a revocation is acknowledged. With the entries through the
stored commit index, the backup ended at position 15, and the revocation was at 16: a commit index is stored only with a later write.
So the whole log is applied. The cost is that an entry that was never committed can take effect. It still passes the state machine's checks against the survivor's log.

Opening a data directory rewrites it, and can set damaged files aside. The command therefore opens a copy.

Spent privacy budget derives from manifests, so a restore keeps what the backup holds. Versions after the backup are lost from the ledger, but a researcher may
have read them. Only the device's own count covers those.
