# What a device's connection and check-in cost

## The problem

With [`psk_ke`](device-transport.md), an update of `steady.json` still cost the aggregators 550 µs, and no function had 4% of their profile.
The aims were 340 µs there, and 520 on `reference.json`. **Both are missed.**

## Method

Whole runs on a shared guest differed by up to 40%. So the two aggregators of one run had different builds, and shared two cores of a loaded Intel guest.
The workloads, `variants/steady-small.json` and `reference-small.json`, have rounds of 7 s and about half of the design load per aggregator. The limit on open files was 2,750.
Each figure is from one run, and is the change in CPU time per request in the run's second half, when most devices have a ticket. Equal builds differed by up to 3%.
`perf` itself added a tenth to the profiled aggregator.

## Each step alone

| Step | Change, % | Decision |
| --- | --- | --- |
| **Parse a study's terms once per plan.** Each appointment parsed, validated and encoded them again | -6, by profile | Kept |
| **Huge pages for the code and constants** | -6.5 | Kept |
| **Huge pages for the heap** | -14 | Kept |
| Both as shipped, with the HMAC variant below | -12; -9 in the whole run, and -8 in that of the reference | The first touch of a huge page costs 1.2 to 2 ms per MB, against 0.5 |
| Also for the runtime's metadata and retained updates | -1.7 | Too near the noise |
| **Poll every 30 ms instead of 20** | -7; -4 in the whole run | Kept while the port is busy. It adds 5 ms to a mean round trip. A higher load gains less |
| Every 40 ms, before huge pages | -6 | That is the time of a delayed acknowledgement |
| **Deterministic ECDSA in handshakes,** also the replicas' | 48 µs per signature against 66, in a loop | Kept. The hedged nonce uses SHA-512, and a server never signs one message twice |
| **One exporter call and one ticket per connection** | -1.1 on the reference, by profile | Kept. Later assignments raise the stored ticket's count |
| **No timers for a download that the kernel sends at once** | -1, by profile | Kept |
| HMAC from prepared states with SHA instructions (`variants/hmac-instructions.patch`) | 20 µs per connection against 24, in a loop; about -1 | Removed: the project ships no cryptographic primitive of its own |
| No crypto/tls ticket for a device that starts a chain | -1.5 on the reference, by profile | Reverted: a killed process loses its chain, and then needs that ticket. An acceptance test showed it |
| All receives of a batch, then all decisions, then all sends | +1 | No gain |
| Only the sends together, to wake the devices less often | -1.5 | As in [an earlier attempt](overload.md#pooled-connections-at-twice-the-load) |
| Profile-guided optimization | -5 | Not used: a first build takes 6 more CPU minutes. Without huge pages it was [slower](connection-cost.md#options) |
| Two processors at all times | +8 | The governor stays |

Huge pages were rejected three times before, with gains of 0 to 7%. Nobody had tried them for the code of an aggregator, and most of those runs had the floor or pooled connections, whose heaps are small.
They were not measured alone on AMD. The advice for the heap applies to its first GiB. An aggregator's peak memory rose by 15 to 35%, of which 40 MiB are code that processes share.

## What cannot be removed

- **Connections.** A trace of the late rounds of a small run had 0.75 selections on appointment and 0.25 beside another study's request. For each selection, 0.25 devices found the round full, of which 0.185 are the reserve for a storm.
  Another 0.16 had been revoked. Longer appointments for those would only move their four check-ins beyond the end of a run.
- **Standby with a ticket.** By profile its refusal costs about 80 µs, and a declined handshake 40. A probe that is admitted two times in five would save 9 µs.
- **A first contact.** Half of its handshake is P-256, and the rest is crypto/tls, which allocates about 450 objects. Precomputed nonces would save 3% of the reference, but a copy of the process's memory would repeat one, and disclose the key.

## Overload

A connection that has waited 500 ms in a long listen queue was closed, and its ticket was lost. The device's next connection then cost five times as much.
Such a connection is now served if it offers a ticket. Its upload is accepted. While the aggregator is overloaded, its check-in gets a refusal with the next ticket.

Two aggregators shared one core, from about the 18th second with two busy processes. Without a limit the run has 58,000 updates, and about 23,000 first contacts. One run each, without a violation:

| Build | Updates | Of the eligible, % | Full handshakes | Attempts without an answer |
| --- | --- | --- | --- | --- |
| 1716145b | 40,425 | 98.96 | 26,300 | 101,000 |
| Huge pages, and late connections closed | 49,078 | 99.99 | 36,900 | 58,000 |
| **Late connections with a ticket served,** and polls every 30 ms | 55,196 | 99.74 | 25,900 | 19,000 |

A device that times out in the queue still loses its ticket.

## Resumption and authentication alone

| Aggregator, in whole runs of the small steady workload | µs per update | Per request in the last quarter |
| --- | --- | --- |
| With `psk_ke`, and without it | 619, 872 | 114, 298 |
| Without `psk_ke`: with authenticated connections, and with signed uploads | 910, 983 | 288, 301 |

## Losing an aggregator's tickets

The small steady workload ran for 100 s on three aggregators, which `benchmarks/throttle-aggregators` limited to a share of a core. The busiest was killed for 24 or 25 s.
For the second row, a changed copy of that script set the share from the load of the preceding 15 s. No run had a violation.

| Share | Load before the kill, % of it | Rounds on time, % | Eligible updates included, % | Lowest cohort fraction | Publish p99, ms | Revocation p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.36 | 40 to 50 | 100 | 100.00 | 1.00 | 121 | 37 |
| **0.20** | **70** | **100** | 99.89 | 0.60 | 184 | 39 |
| 0.25, 0.30, 0.22 | 85 to 100 | 100 | 99.3 to 99.95 | 0.76, 0.69, 0.42 | 339, 510, 582 | 33, **51**, **469** |
| 0.26 | 100 | **80** | **98.66** | 0.26 | **15,458** | **1,851** |

At 70% the two survivors are overloaded, so they select smaller cohorts. The last run's replicas shared cores with a load average of up to 300. Its failure was not traced.

## Results

At `2755ca02`, which still had AES-GCM and HMAC in assembly of our own, on an AMD EPYC guest. Three runs shared its 32 cores, and its host was contended.

| Workload | Build | Updates per server CPU second | Aggregators, µs per update | Replicas | Revocation p99, ms | Publish p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `steady.json`, P-256, scale 0.5, side by side | 1716145b | 938 | 794 | 272 | **129** | 138 |
| | New | 1,367 | 471 | 260 | **126** | 132 |
| `reference.json`, scale 0.6, in turn | New, during the others' setup and first rounds | 885 | 792 | 338 | **166** | 252 |
| | 1716145b | 864 | 820 | 337 | 35 | 63 |
| | New | 986 | 697 | 317 | 32 | 80 |

No run had a violation, and the bold figures miss their expectation. None of the three alternating pairs at full size was run here.

Other workloads ran side by side on three cores each of the loaded guest, with the shipped cryptography and the replicas' changes, once each:

| Workload | Updates per server CPU second: 1716145b, new | Aggregators' µs per update | Remark |
| --- | --- | --- | --- |
| `phones.json`, P-256, scale 0.1, 220 s, a new seed | 432, 520 | 1,760, 1,480 | Full cohorts. The lowest fair share was 0.89 and **0.81**, as in [earlier small runs](scheduler-without-bookings.md#on-real-processes). The generators lagged by 2.8 s |
| `mobile.json`, a new seed | 310, 399 | 2,010, 1,640 | Both pass, with 2.7 and 3.7 connections per update |
| `overload.json`, scale 1.2, one core per server | 1,378, 1,604 | 480, 420 | 28,086 and 30,073 updates. Both had short cohorts, down to 0.40 and 0.13, and missed the revocation p99 |
