# Moving servers, and the server list

## Problem

Replicas dialed only the addresses in the committed membership, which only a majority can change. After all of them moved, none found
another. Clients knew only their `cluster.json`, so one more aggregator meant a new file on every device.

## Replicas

A replica now also probes a silent member at the address in its cluster file. One answer corrects the address, and the member's next incarnation commits it.
Letting the file override the membership was rejected: an old file would then cut off a member that moved later.

## Clients

The options were compared by design, not by measurement.

| Option | Cost | Decision |
| --- | --- | --- |
| A periodic call to the ledger | A TLS handshake per device and period, on the voters | Only after no aggregator answers |
| A field in each reply | A change to three signed or binary formats and to every response message | Rejected |
| A list signed by the certificate authority | Its key is offline, and aggregators join without it | Rejected: TLS already authenticates the sender and each listed server |
| **A tag in a request header, and the list in the response if it differs** | 36 bytes per request; about 50 bytes per server, once per change | Kept |

A list can be wrong for a client that reaches servers through a proxy, so a client ignores a list that lacks the sender's address as it dialed it.
The first version then adopted the ignored list's tag, to save the bytes. That was a bug: a new aggregator is briefly absent from
its own list, and the client then got that list from no other server.

A new leader knows no aggregator at first, so servers keep their previous list during its first 2 s.
