# Returning devices without public-key work

## The problem

At 1716145b an update of `steady.json` with P-256 keys cost the aggregators 720 µs. Each connection made a key exchange, also a resumed one, and each upload had a signature.
More than 20 local changes had gained a few percent each. The goal was twice the updates per server CPU second, **and it is missed**: see [Results](#results).

## Options

Prototypes without a ledger, in server µs per participation. They were measured before this work.

| Option | µs | Decision |
| --- | --- | --- |
| Resumed crypto/tls and an Ed25519 signature | 391 | Stays for first contacts, fallback, Python and proxies |
| The same without the signature | 375 | Built: a connection is authenticated once |
| **TLS 1.3 `psk_ke`, single-use tickets, early data** | 121 | Built, in `internal/base/tlspsk` |
| Sealed messages of our own | 89 | A protocol that nobody has analyzed |

- **ALPN negotiates authentication.** A client must know before its first request whether it may omit the signature, and neither an earlier release nor a proxy that ends TLS selects the name.
- **A device authenticates only when it would otherwise sign.** A check-in with a token stays as cheap as it was, also with tickets turned off.
- **The store has one entry per device that a mandate names.** Keys are free, so a store of all tickets would let anyone displace the others. Eviction is random, because turns rotate, and then the oldest ticket is the next one needed.
- **A stored ticket is moved, not copied.** A session takes it out of the file, and puts the last one back at its end. Writing before each use would cost a phone an fsync per request. A killed process loses its chain.
- **The client sends Finished only before its next request.** A server can then close after early data. For any other client it waits, because that segment would reset the unsent response: without the wait, 8 of 10 test runs failed.

## The review

A model that wrote none of the package reviewed it against RFC 8446. It found no flaw in confidentiality or authentication. Nobody outside the project has audited it.

| Finding | Change |
| --- | --- |
| Records without data could keep a Read running | At most 32 in a row. Skipped early data count with their whole records |
| A ticket after a large body would have the wrong age | The ticket precedes the response |
| Generated keys could evict other devices | Only a known device starts a chain. Any other gets a header of the same size |
| An exported key has no age, so its first flight can be withheld for a day | Documented. Both requests check the round and the mandate when they arrive |

Accepted deviations: a second ChangeCipherSpec is fatal, and a duplicate extension type above 63 is not detected.

The tests reproduce every protected record of RFC 8448's section 4, with that trace's key exchange as an input. They talk to OpenSSL 3.0 in both directions, with an external key, tickets and KeyUpdate,
and with accepted and, towards our server, rejected early data. They alter two bits of every byte of three flights. Each of three fuzz targets ran for 20 s, without a find.

## Results

Each figure is one run, with the builds side by side. None of the required three alternating pairs at full size was run here.

| Workload and machine | 1716145b | New | Ratio | Goal, least |
| --- | --- | --- | --- | --- |
| `steady.json`, P-256, scale 0.5, 16 idle cores each, `ad1a8006` | 1,021 | 1,204 | 1.18 | 2, 1.6 |
| `reference.json`, scale 0.4, 8 cores each of a contended host, `606886bc`. Both missed the revocation p99 of 50 ms, with 78 and 145 | 730 | 713 | **0.98** | 1.4, 1.2 |
| `million_parameters.json` with 800 devices in rounds of 10 s, loaded, `4185ca2e` | 127 | 113 | **0.89** | 2, 1.3 |

In the first, the aggregators fell from 719 to 550 µs per update although they now mirror each one, and the replicas took 260 and 280.
`reference.json` is mostly first contacts, which gain nothing, and its aggregators took 165 and 167 s.
At a million parameters the mirror costs more than the signature and the handshakes did. The [roofline](../measurements/roofline.md#one-update) has both profiles.

Each step alone, on `variants/steady-fifth.json`, in the aggregators' µs per update. Compare only within a row.

| Step | Without | With | Run |
| --- | --- | --- | --- |
| `psk_ke`, against `--psk-resumption=false` | 891 | 620 | Scale 0.09, `606886bc`, a contended host. 841 against 1,092 updates per server CPU second. Both missed the revocation p99, and two first rounds without tickets their cohorts |
| Keeping the connection for the upload | 841 | 792 | Scale 0.1, loaded |
| Keeping it for a near turn, with fewer tickets | 1,055 | 755 | Scale 0.08, overloaded, so only the order is reliable |

[Later runs](device-path.md#resumption-and-authentication-alone) measured authentication alone, and the loss of an aggregator at 70% of the capacity.
Comparing a repeated upload instead of hashing each one removed 0.2 ms from the profile of a million parameters. Reading without the poller's buffer was not measured alone.

**Losing the tickets.** With one core per server, the shortened workload at scale 0.13 used 52% of the aggregators' cores. One aggregator was killed for 20 s.
Every round was on time and had its whole cohort, and there was no violation.
On `variants/ticket-loss.json` at scale 0.9 the survivors averaged 86% of their cores, and one aggregator was down for 45 s. Every round was on time again, without a violation, and 99.6% of the updates were included.
That run was overloaded: a million attempts got no answer, the lowest cohort fraction was 0.71, which the file allows, and the revocation p99 was 68 ms.

## What failed

| Attempt | Result |
| --- | --- |
| **Closing after the check-in,** so that a device holds no descriptor while it trains | 841 µs per update against 792, side by side on a loaded machine. At three times the capacity, 37% of the updates were included against 84% without tickets, because the upload's new connection is shed with the check-ins. With the connection kept it is 98%, as at 1716145b. A device now holds one only below 90% of the limit |
| Closing after every response without an assignment | 2.8 connections per update against 1.9 in one overloaded run. A turn within one round is worth the descriptor |
| A probe, so that a standby device is declined by a reset and keeps its ticket (`variants/standby-probe.patch`) | 880 µs against 755 in that run. Two in five probes were admitted, and paid for a second connection |
| Huge pages for retained updates | Their first touch took 1.7 to 2.5 ms per MB in a virtual machine, against 0.6. A million parameters: 11.6 ms per update against 10.8, loaded |
| The first version of the client | It never used a ticket, and every existing test passed, because each failure falls back. Only the count of handshakes showed it. The tests now assert the kind of each connection |

Not tried: AES-GCM with VAES, and P-256 in vector lanes. Both are cryptography of our own, and would gain about an eighth at a million parameters and 3% on `steady.json`. The test machine's kernel has no TLS offload.

## Independent test

A model that wrote none of this read the wiring against each rule, and tried it on real processes. It found that [a check-in could try only tickets](../bugs/check-in-tries-only-tickets.md).

| Tried | Result |
| --- | --- |
| A removed device's ticket | Its upload gets `not_covered`. |
| A ticket at an aggregator that has restarted with `--psk-resumption=false` | The same attempt succeeds through crypto/tls, and gets no ticket. |
| Ten participations through the shipped nginx configuration, and then a restart | One signature for 20 connections. The first attempt after the restart succeeds. |
| Tickets of two aggregators, of which one is then revoked | The next connection offers none. |
| 800 devices of 1716145b at current servers, and the reverse | Four versions each, with 399 to 402 updates for a cohort of 400. The study was created by 1716145b. |
| Accepting any authenticated key for an unsigned upload, or leaving a ticket in the session file | The acceptance tests fail. |

A second model read the wiring again. It found that [an unsigned upload did not bind the query kind](../bugs/unsigned-upload-omits-query-kind.md), and that the
last of several Participants with one session file deleted the tickets that the first had stored. Both are fixed. Two processes with one key still invalidate each other's tickets, which costs only handshakes.

Only read, or covered by unit tests: the end of a chain after a day and at a restore, and the bound on the tickets' memory.
An observer of the network can tell from a `psk_ke` handshake that the device has had a mandate, but not for which study.
