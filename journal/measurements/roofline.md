# Roofline

The limits add up the costs of single operations on one core of a 32-vCPU AMD EPYC guest, measured in tight loops with warm
caches. A real server runs each operation cold, and the profiles below were taken with other load on the machine, where the same
loops ran up to 1.6 times slower. The limits are therefore not reachable, and show where the distance is.
The amounts spent are rounded shares of `perf` profiles.

| Operation | µs |
| --- | --- |
| A TLS 1.3 connection under net/http, server side: full, resumed | 334, 274 |
| A request and response over TLS without net/http: 200 B, a download of 40 KB, an upload of 20 KB | 14, 55, 36 |
| An Ed25519 signature: alone, in a batch of 64, [in vector lanes](../decisions/signature-lanes.md) | 42, 22, 9 |
| SHA-256 of 20 KB | 14 |
| Norm and sum of 10,000 values with AVX2 | 2.3 |
| An overwrite with fdatasync, elapsed | 182 |

## One update

This is `steady.json --key-algorithm p256 --scale 0.5` at `ad1a8006`, on 16 idle cores: 906,538 updates, each with 1.64 selections, about 3 requests, 2.2 connections and 0.2 first contacts.
The amounts spent are from the aggregators' CPU profiles. [Device transport](../decisions/device-transport.md) has the design.

| Step | Limit, µs per update | Spent | Cause of the distance |
| --- | --- | --- | --- |
| Kernel: send 100, close 19, receive 14, accept and poll 12, mirror streams 12 | 70 | 160 | A send takes 30 µs. On loopback it includes the device's receive path and its wakeup |
| First contacts: handshake 73, signature and exporters 32 | 46 | 105 | 510 µs each against 230. They are too rare to keep their code and tables in the cache |
| `psk_ke`: key schedule, ciphers and tickets | 20, estimated | 50 | 27 HMACs and three new AES-GCM states per connection, and a cache miss per ticket |
| Deciding check-ins: view, schedule, quota and MACs | 10, estimated | 50 | Cache misses, and standby devices that now get a reply |
| Deciding uploads: view, norm, sum and retention | 6 | 22 | |
| Mirrors, without the kernel | 8, estimated | 35 | Small batches, and tallies |
| HTTP, records, the poller, the runtime, rounds and calls between nodes | 25, estimated | 128 | |
| **Aggregators** | **185** | **550** | 719 at 1716145b, which has no mirrors |
| Replicas | | 280 | See [below](#one-consent-write) |

The kernel was then the largest single cost, and no other function of the profile reaches 4%. Twice the rate of 1716145b allows all servers 490 µs.

After [the next changes](../decisions/device-path.md), the aggregators spent 471 µs against 794 at 1716145b on a contended guest, and 697 against 820 on `reference.json`.
These are their shares in percent, from `perf` profiles of small workloads on a loaded Intel guest. The steady one has twice the first contacts of `steady.json`.

| Step | Steady, with 0.39 first contacts per update | Reference, with 0.80 | What remains |
| --- | --- | --- | --- |
| First contacts: handshake, signature and exporter | 30 | 36 | P-256 in the standard library, and the allocations of crypto/tls |
| Kernel: send; accept and poll; close; receive | 12; 5; 3; 2 | 11; 5; 4; 2 | One send per response. A third of it wakes the receiver on loopback |
| HTTP, records and the poller | 11 | 11 | No part reaches 1.5% |
| Scheduler, monitor thread and garbage collection | 8 | 7 | Mostly the wakeups of each poll, which a higher load shares |
| Mirrors, and deciding uploads | 7; 3 | 6; 3 | |
| Deciding check-ins | 7 | 6 | A quarter as many refusals as selections, and more in first rounds |
| `psk_ke` | 6 | 4 | 27 HMACs and three to five AES-GCM states per connection |
| Rounds and calls between nodes | 6 | 6 | Small cohorts inflate them |

The kernel is the largest cost of a returning device. First contacts are larger in both workloads, and only cryptography of our own could make them much cheaper.

## One large update

A million parameters have a download of 0.5 MB and an upload of 1 MB. These are profiles of all five rounds of `million_parameters.json` on a loaded Intel guest, in separate runs.
The limits use that guest's rates per MB: 0.28 ms for AES-GCM, 0.2 for a write to uncached memory, 0.14 for a read, and 0.55 for a first touch. [The update's path](../decisions/update-path.md) has each step.

| Step | Limit, ms | Spent at `13b8d9b3` | At 1716145b | Cause of the distance |
| --- | --- | --- | --- | --- |
| Upload: receive, decrypt, retain | 0.55 | 1.1 | 1.2 | On loopback a receive call also sends for the device. Two in five uploads are first contacts, with two more copies |
| Download: encrypt, send | 0.3 | 0.5 | 0.55 | The kernel clears each page before it copies into it |
| Mirror: encrypt, send | 0.55 | 1.05 | | The same, and a copy, because a TLS record ends with its type |
| Mirror: receive, decrypt, retain | 0.55 | 0.85 | | Decryption and the cache misses do not overlap |
| First touch of retained memory, in the first round | 0.22 | 0.27 | 0.11 | |
| Norm and sum | 0.2 | 0.39 | 0.5 | Both read a payload that has left the core's cache |
| Digest | 0 | 0 | 0.5 | |
| Noise | 0.12 | 0.12 | 0.13 | |
| Handshakes, check-ins and replies | 0.2 | 0.6, estimated | 0.75, estimated | Each runs with cold caches |
| Scheduler, poller, heartbeats and calls between nodes | 0.1 | 0.7 | 1.2 | About 170 wakeups a second in each aggregator |
| **Aggregators** | **2.8** | **5.6** | **4.95** | |
| Replicas | | 0.9 | 1.45 | Nearly all of it idle cost |

The mirror costs 2 ms, and everything else has become 1.9 ms cheaper. Twice the earlier rate allows all servers 3.2 ms, which is less than the limit and the replicas together.

## The reference workload

This section predates `psk_ke`, which replaces the resumed handshakes and the uploads' signatures, but not the full handshakes.

The aggregators' work in `reference.json`, per-device, at `c164594`: 812,000 selections for 423,000 on-time updates. The counts are the aggregators' own.
A handshake's limit is [its time without sockets](../decisions/connection-cost.md#second-series), plus 50 µs for the TCP connection.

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

Shares of a `perf` profile at `1fa15cd`, before turns were [aligned](../decisions/alignment.md), on a loaded guest:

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

In a storm each call has its own connection. Its limit is 334 µs for that, 42 for the signature, and a share of a Raft entry, which needs three log writes and four messages.
That totals about 550 µs, and the replicas spend 2,300 on `reference.json`. These are shares of `perf` profiles of [`replica-reference.json`](../variants/replica-reference.json), on a busy guest and mostly on one core:

| Step | Limit, µs per call | Share, % | Cause of the distance |
| --- | --- | --- | --- |
| Handshake: public-key operations 13, messages, key schedule and ticket 13 | 161 | 26 | crypto/tls allocates for each message and each HMAC |
| Accepting, polling and closing | 50 | 6 | |
| HTTP, Connect and the guard | 14 | 8 | No part reaches 1.5% |
| Signatures | 42 | 6 | Calls are too far apart to share a batch |
| Proposing, and reads for audits and devices | 20, estimated | 10 | |
| Apply and memtable inserts on three replicas | 15, estimated | 10 | A cache miss at each level of the skip list |
| Log writes | 60, estimated | 7 | Two syncs for each append |
| Messages between replicas | 60, estimated | 12 | Two calls of three are forwarded alone |
| Scheduler and monitor thread | 0 | 9 | 19% on four cores |
| Consent streams, rounds and garbage collection | 10, estimated | 6 | |

The first five rows belong to the call itself, and are 56%. Serving calls in groups does not make them cheaper, and the arithmetic of a handshake takes more than twice its time in a loop on an idle guest.
See [the replica's loop](../decisions/replica-loop.md#second-attempt-at-half-the-cost).
