# Roofline

The limits add up the costs of single operations on one core of a 32-vCPU AMD EPYC guest, measured in tight loops with warm
caches. A real server runs each operation cold, and the profiles below were taken with other load on the machine, where the same
loops ran up to 1.6 times slower. The limits are therefore not reachable, and show where the distance is.
The amounts spent are rounded shares of `perf` profiles.

| Operation | µs |
| --- | --- |
| A TLS 1.3 connection under net/http, server side: full, resumed | 334, 274 |
| A request and response over TLS without net/http: 200 B, a download of 40 KB, an upload of 20 KB | 14, 55, 36 |
| An Ed25519 signature: alone, in a batch of 64, [in vector lanes](signature-lanes.md) | 42, 22, 9 |
| SHA-256 of 20 KB | 14 |
| Norm and sum of 10,000 values with AVX2 | 2.3 |
| An overwrite with fdatasync, elapsed | 182 |

## One update

With 4,096 parameters the model has 16 KB and the update 8 KB. Sizes are interpolated from the table.

| Step | Limit, µs | Spent on `peer_comparison.json` pooled, µs |
| --- | --- | --- |
| Check-in and download | 30 | 115 for both requests: send 60, receive 10, TLS records 30, parsing and scheduling 15 |
| Upload | 23 | |
| 1.4 signatures: the upload's, and a device's first check-in | 13 | 30 |
| Hash, norm, sum and retention | 9 | 16 |
| Tickets, the view, the poller, the runtime | 2 | 35 |
| Ledger | 0 | 44, more than half of it the idle cost of three replicas |
| **Total** | **77, or 13,000 updates per CPU second** | **240, or 4,150** |

After the [later changes](device-server.md#pooled-rate) an update takes about 150 µs of the aggregator and 37 µs of the ledger, on a loaded guest. The aggregator's shares are
34% sends, 12% signatures, 9% TLS records, 6% the hash, 6% receives and polls, and 5% retention.

## The reference workload

The aggregators' work in `reference.json`, per-device, at `c164594`: 812,000 selections for 423,000 on-time updates. The counts are the aggregators' own.
A handshake's limit is [its time without sockets](connection-cost.md#second-series), plus 50 µs for the TCP connection.

| Work | Thousands | Limit each, µs | Limit, s | Cause |
| --- | --- | --- | --- | --- |
| Full handshakes | 361 | 161 | 58 | About 352,000 devices start without a session |
| Resumed handshakes | 146 | 136 | 20 | By simulation, 110,000 later turns. By estimate, 10,000 duplicate uploads. The rest replace revoked patients, or are revoked themselves |
| Declined handshakes | 277 | 20, estimated | 6 | Standby, mostly that of first rounds |
| Check-ins | 887 | 30 | 27 | 50,000 are not covered, and 25,000 are surplus |
| Uploads | 533 | 32 | 17 | 25,000 are late, and about 70,000 are for rounds that close after the run |
| Signatures | 856, estimated | 22 | 19 | Every upload, and each device's first check-in |
| **Total** | | | **147** | |

The floor spends 214 s, and at `df7ea18` the aggregators 297 s and the replicas 95 s, in one run each. Twice the main number of `116244a` allows all servers about 290 s, which leaves the aggregators less than the floor.
The simulation reaches no descriptor limit in this workload, so no upload needs a second connection.

Shares of a `perf` profile at `1fa15cd`, before turns were [aligned](alignment.md), on a loaded guest:

| Work | Share |
| --- | --- |
| Handshakes: key exchange 15, certificate and signature 7, socket calls 8, messages, key schedule and ticket 16 | 46% |
| Accepting, polling and closing | 10% |
| Receiving, parsing, encrypting and sending requests and responses | 13% |
| Signatures of devices | 8% |
| Marking and sweeping. Allocation is another 9% within the other rows, mostly in `crypto/tls` | 4% |
| Go scheduler and monitor | 4% |
| Deciding check-ins: view, schedule, quota and MACs | 4% |
| Deciding uploads: view, hash, norm, sum and retention | 3% |
| Relaying and saving bookings, and other calls between nodes | 2% |

The logic of consent is thus under a tenth. The rest of the distance to the floor is traffic that it lacks: first signatures, standby, and the devices of revoked patients.

## One consent write

| Step | Limit, µs | Spent at the highest rate, µs |
| --- | --- | --- |
| Request and response | 14 | 45 |
| Signature | 9 | 18 |
| Apply on three replicas: four rows, two of them at random keys, and a Merkle leaf | 15, estimated | 42 |
| Flush and compaction on three replicas | 10, estimated | 35 |
| Authentication, proposal, replication, log writes, garbage collection, scheduling | 5, estimated | 75 |
| **Total** | **53, or 226,000 a second on 12 cores** | **215, at 43,000 a second** |

At 270 writes a second, each on a new connection, the limit is 334 µs for the connection, 42 for the signature, and two
thirds of a Raft entry. An entry needs three log writes and four messages, about 250 µs of CPU time. That totals 550 µs, and the replicas
spend about 4,800. Almost none of the difference is computation: each of the about ten steps of a write wakes an idle
thread on an idle virtual CPU, with cold caches. See [consent writes](consent-writes.md).
