# Revoking a node

## Problem

At 116244a the only remedy for a stolen node directory was a restore, which ends every mandate. The directory has a certificate that is valid for ten
years, and its role's secret. The worst key that derives from it is that of enrollment codes: it replaces any patient's key.

## What to revoke

| Option | Fault |
| --- | --- |
| Serial numbers, in an X.509 revocation list | Misses certificates that another copy of the cluster directory issued. Needs a sequence number against replays |
| The name, until a new certificate is registered, as for people | A replica that has applied only the revocation refuses the replacement, from which it may need to catch up |
| **The name, for good** | The replacement needs a new name. Nodes own nothing, so that costs nothing |

Each revocation is signed alone by the certificate authority. The set only grows, so clients merge it from any source, without order.
They also discard their sessions, which the thief could resume without showing a certificate.

## How the new secret reaches the nodes

Only the last option was built.

| Option | Fault |
| --- | --- |
| Copy `node.json` to each machine | Manual, and nodes disagree meanwhile |
| Derive it from the old secret and a salt in the ledger | Any backup then gives the thief every later secret |
| Push it over mutual TLS | Needs a second protocol for nodes that are down, and a route from the operator to aggregators' peer ports |
| **One record, with the secret encrypted (HPKE) to each remaining certificate** | The TLS key also serves for ECDH. Whoever later steals a node and a backup reads earlier secrets, which protect nothing by then |

The authority signs the rotation, or an operator's credential alone could choose the secret. It also certifies the new checkpoint key, and each
checkpoint carries that certificate, so no patient needs a new `cluster.json` to save a receipt.

## Wrong guesses

- Rotating the ticket keys seemed enough. But a session ticket holds the client's certificate, so a ticket key could claim any role, and that connection
  would stay open after the revocation. Sessions with a certificate are no longer resumed.
- The first version refused the revoked aggregator, but the leader listed it as present for another minute.

## Measurements

One run each, on 8 cores of a loaded 32-vCPU machine, over loopback.

| Command | Time |
| --- | --- |
| `node revoke` of a gateway, of a follower | 55 ms, 54 ms |
| `node revoke` of an aggregator, with 2 remaining certificates; with 1,002 (cores not reserved) | 0.47 s; 0.59 s. It waits for two heartbeats |
| `node rotate-secret aggregator`, `ledger`, with 525,000 records, under load | 0.50 s, 0.10 s |

That load was `commons_short.json` at scale 0.1 for 90 s, with rounds of 15 s and no crash. Across both rotations, all 182 rounds were on time, every cohort was full,
versions held 100% of the eligible updates, and the checker found no violation. The longest consent write took 35 ms.
