# The cost of a connection

## Problem

The goal is twice the main number of `116244a`. Most of an aggregator's time goes to its connections.

## Roofline

Shares of a `perf` profile of the floor on `reference.json --scale 0.7`, on a loaded guest, where a selected device cost about 450 µs:

| Work | Share | What could remove it |
| --- | --- | --- |
| Kernel. Half is in `sendto`, which on loopback includes the receiver's TCP | 28% | Fewer packets |
| Key exchange: one P-256 key and one shared secret | 10% | Nothing, with forward secrecy |
| Allocation, nearly all in `crypto/tls`, and collection | 13% | A fork of `crypto/tls` |
| Certificate and its signature. The chain has one certificate | 7% | Resumption |
| Key schedule | 6% | A fork of `crypto/tls` |
| Update signatures | 5% | [Vector lanes](signature-lanes.md), now in `variants/signature-lanes.patch` |
| Session ticket | 3% | Issuing none |
| Scheduler | 3% | |

The rows overlap where they allocate. No part that we may change is large, so **a connection cannot be made half as expensive**. Only fewer connections per update can double the figure.

## Options

Four floor servers shared 6,000 connections a second on an otherwise idle 32-vCPU AMD EPYC guest, one of them as the control, in rotating positions.
Each figure is the change in CPU time. `variants/device-port.patch` and `device-port.sh` apply to `a035495`. All but the last three rows had GOMAXPROCS fixed at 2.

| Variant | Change, % | Decision |
| --- | --- | --- |
| **Poll every 20 ms instead of 10** | -4.9 / -5.4 / -5.3 | Kept while the port is busy |
| Poll every 30 ms | -6.7 / -8.6 / -6.6 | Too near a delayed acknowledgement, 40 ms, which would add packets |
| **Last response and FIN in one packet** | -2.8 / -0.7 / -2.4 | Kept |
| A signature waits 25 ms for its batch instead of 5 | -2.7 / -3.4 / -2.6 | With the longer poll, it exceeds a delayed acknowledgement |
| Huge pages for the Go heap | -1.6 / -0.9 / -2.2 | Relies on the allocator's reuse of an advised region |
| CUBIC instead of BBR | -0.6 / -1.7 / -1.3 | The operator's choice |
| **No immediate acknowledgements** | -0.3 / -1.6 / -0.2 | Kept, for the packet |
| No session tickets | +0.5 / -0.4 / -1.0 | Tickets stay: resumption repays them, and saves a device the certificate |
| Profile-guided optimization, from `smoke.json` | +3.9 / +2.0 / +3.2 | Slower |
| No GOMAXPROCS governor | +15.5 / +18.7 / +16.9 | **The governor stays** |
| GOMAXPROCS 1, where no connection moves between cores | +0.1 / +1.5 / +4.3 | The governor already gains that at this load |
| 20 ms, one packet and huge pages together, with the governor | -5.4 / -4.1 / -4.1 | |

Delaying the last response has a trap: a close with unread input resets the connection and discards it. The output is therefore shut down first.

The same comparisons on a shared, loaded guest were useless: two identical servers differed by up to 35%.

## Result

`reference.json`, per-device, on the idle guest, `116244a` and `b7394ef` alternately. Every run met its expectations, and no run of the exchange had a violation.

| Build | Updates per server CPU second | Aggregators, s | Replicas, s | Revocation p99, ms | Publish p99, ms |
| --- | --- | --- | --- | --- | --- |
| `116244a` | 743 / 741 / 788 | 462 / 462 / 435 | 112 / 114 / 106 | 14.2 / 13.9 / 12.9 | 57 / 55 / 46 |
| `b7394ef` | 775 / 778 / 765 | 427 / 426 / 434 | 122 / 121 / 121 | 16.2 / 16.5 / 14.5 | 56 / 52 / 61 |
| With P-256 keys, one run | 729 | 468 | 115 | 14.2 | 41 |
| `--floor`, one run | 1,428 | 305 | | | |

**The targets of twice `116244a` and 0.85 of the floor are missed: the ratios are 1.04, which is within the noise, and 0.54.** Even the floor is only 1.9 times `116244a`.
Revocation p99 missed 15 ms in two of three runs. P-256 reaches 0.94 of Ed25519, against a target of 0.85.

The new build has private studies and all of the client library's traffic, which the old benchmark left out: 1,075,000 connections for 820,000 selections.
The replicas alone cost 40% of the floor, so 0.85 is out of reach whatever the aggregators do. The aggregators' 122 s above the floor were not profiled at this commit.

## Not built

- One poller per core. With one core in use it equals the row above; at several it was not measured.
- Receiving large uploads into retention blocks. With a million parameters, all copies in user space together were 8% of an aggregator's time, in one profile of an overloaded run.
  The first touch of retained pages, which earlier profiles counted as copying, was 13%, and would remain.

## A later run

One run of `reference.json` at `f7dd9b1`, on 28 cores of a shared guest beside a demo, gave 604 with no violation. It missed revocation p99 with 219 ms,
while its generators lagged by 573 ms at p99. It was not repeated on an idle machine.

## Second series

[Alignment](alignment.md) reduced the number of connections, and the [roofline](../measurements/roofline.md#the-reference-workload) accounts for the rest. This series tried again to make each cheaper.

The server's side of one handshake without sockets, on a loaded guest (`variants/connection-models.patch`):

| Handshake | 10th percentile, µs | Median, µs | Decision |
| --- | --- | --- | --- |
| **Full, with P-256 for the key exchange and the certificate** | 111 | 147 | |
| **Resumed** | 86 | 117 | |
| No ticket issued | 109 | 141 | |
| X25519 | 132 | 169 | Slower |
| X25519MLKEM768 | 199 | 252 | Slower |
| Deterministic ECDSA | 107 | 137 | No gain in a server, below |
| Ed25519 certificate: standard library | 105 | 137 | |
| The same with curve25519-voi | 96 | 129 | By estimate 2 to 4% of a benchmark, but nothing once devices resume. Not every phone accepts it, so nodes would need two certificates |
| uTLS 1.8.2, a fork of `crypto/tls` | 114 | 154 | No gain |

With sockets, a download of 16 KB and an upload of 8 KB, a plain server spent 378 / 355 / 310 µs per connection with TCP, and 655 / 663 / 657 µs with quic-go 0.67.

Each variant below ran on one aggregator beside an unchanged one, in the first 35 s of `reference.json`, on an otherwise idle guest (`variants/device-handshake.patch`).

| Variant | Change in CPU time, % | Decision |
| --- | --- | --- |
| None | -0.3 / -1.6 | The noise |
| **Decline a standby token from the first bytes, before `crypto/tls`** | -3.0 / -4.5 | Kept. First rounds have the most standby, so a whole run gains less |
| No session tickets | -5.0 / -3.1 | Hardly any device returns within 35 s. Real ones nearly always resume |
| Deterministic ECDSA | +2.4 / +1.6 | |
| A ballast of 640 MiB | +1.8 / 0.0 | |
| Huge pages for the heap | -0.5 / +2.2 | |
| The governor adds cores later, and removes them sooner | -2.3 / +0.3 | |
| Uploads in records of 1,500 bytes, for smaller buffers | -1.9 / +1.3 | |
| A signature waits 15 ms for its batch | +1.6 / +4.1 | |
| The last six together | -1.2 / -3.1 | Too near the noise |

Two smaller changes were kept without a measurement of their own. `MSG_MORE` replaces a system call at each close.
A standby handshake offers no session ticket, because a declined one consumed it, and the device's turn then needed a full handshake.
