# An offline root key that clients follow

## The problem

A client trusted exactly the certificate authority and cluster ID of its `cluster.json`. A restore replaces both, so every phone failed TLS, even to revoke,
until its app shipped a new file. The only answer to a stolen `ca.pem` was a restore, which suspended every mandate.

## What the root signs

| Option | Result |
| --- | --- |
| An X.509 root above the authority | Rejected without building it. Every TLS library would follow, but nothing ends the trust in an old intermediate, so a returning old replica stays valid. It carries no cluster ID, address or checkpoint key. |
| Keep the authority across a restore | Rejected: old nodes have the successor's names, and valid certificates. |
| **The cluster file itself, with a sequence number** | Chosen. It needs no second schema, and every reader of `cluster.json` reads a statement. |

The sequence number is at least the Unix time in milliseconds, because a backup can predate a rotation, and two restores of one backup would both count to the same number.
Lineage outranks it: a successor wins even if the restoring machine's clock is behind, and a replaced cluster never wins, even if somebody rotates it afterwards.

A cluster file without a root accepts one that its authority has endorsed. The endorsement travels in every later statement, so a phone that slept through the root's creation and a rotation still follows.

## How it travels

| Option | Result |
| --- | --- |
| A ledger record, like a secret's rotation | Rejected. A surviving aggregator must take and serve a statement when no ledger exists, and a node that missed a rotation cannot connect to read the record. |
| An HTTP endpoint over unverified TLS | Rejected. It needs a handler in three HTTP stacks, and gives each client a code path that sends requests to an unverified server. |
| **A throwaway certificate under a reserved server name** | Chosen. It is written once, in the TLS configuration that all ports share. The client's certificate carries a statement the other way, and the server aborts the handshake. |

A statement of six nodes, after one rotation of the checkpoint key, has 1,550 bytes. It lists at most 64 aggregators, because OpenSSL refuses certificates above 100 kB.

A failed handshake is not enough as a trigger. A client that trusts both authorities never fails again, and neither does one whose old aggregator survives.
So the server list announces the sequence number, and a replaced aggregator announces the maximum. For the same reason nodes compare statements with a replica every 5 s.

## Measurements

`TestAuthorityRotationUnderLoadFailsNoWrite`: six nodes on loopback, 15 devices, and five patients who grant and revoke without pause, through `rotate` and `retire`. The 32-core machine had a load average of 50 to 70.

| Run | Writes | Failed | With a second attempt | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 465 | 0 | 6 | 10 ms | 41 ms | 103 ms |
| 2 | 480 | 0 | 5 | 7 ms | 95 ms | 135 ms |
| 3 | 489 | 0 | 6 | 6 ms | 30 ms | 264 ms |

Each statement costs every device two full handshakes: one to fetch it, and one because it discards its ticket. That was not measured at the size of a workload.

## What failed

- A client that reaches no replica asks the aggregators. The first version did so in the call that follows failed check-ins too, which raised the connections per device and round
  under congestion to 2.09 and 0.85, above the tested limits of 2 and 0.7. That call no longer searches.
- The search adds up to three connections a minute to a write that reaches no replica. Letting it replace a retry would keep the rate, but delay the write after an outage.
- The command line first looked for an unknown issuer through an ordinary call. A server announces its list only 2 s after an election, so a renewed credential was refused at random. It now fetches the statement directly.
- `authority create-root` sent the description from before the root. A rolling upgrade from 1716145b by hand showed that; the unit test had covered only the files.

## Independent test

The tester was a model that wrote none of this. It used real processes.

| Tried | Result |
| --- | --- |
| SIGKILL after each of the 29 renames of `rotate` and the 5 of `retire`, then a node's renewal, the same command and `retire` | Every repetition succeeded, but a renewal could [spread an uncommitted statement](../bugs/uncommitted-statement-reaches-nodes.md). Between the cluster file and `ca.pem`, renewals fail until the repetition, and the error now says so. |
| A client with a TLS session that misses a rotation and a node's revocation | It [never learned of the revocation](../bugs/revocation-after-rotation-is-missed.md). Python's client recomputes the tag, and was right. |
| A device with a ticket that is offline through a node's revocation and two rotations with retirements | It follows, uploads, and knows the revoked node. |

Not tried: a rotation at the size of a workload. `TestAuthorityRotationUnderLoadFailsNoWrite` has 15 devices.
