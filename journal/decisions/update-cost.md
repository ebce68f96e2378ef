# Where an update's CPU time goes

## Problem

The target is 1.5 times the main number of `1f132b5`, and at least 1.3 times. `073840e` reached 1.15, with 298 s in the aggregators on `reference.json`.
The aim here was 200 s. **It is missed: the changes below gain 6 to 12% in scaled runs, and [nothing measurable at full scale](#full-scale).**

The runs had idle guests of 8 cores, one replica, and one run per cell. A scaled run has one aggregator, whose connection limit is scaled too.

## Connections and requests by purpose

Thousands, counted in the client library. The Commons has a sixth of all durations. A small scale inflates standby.

| | `reference.json` at scale 0.12, before | After | `commons.json` at scale 0.025, before | After |
| --- | --- | --- | --- | --- |
| A device's first turn | 38.9 | 38.9 | 31.8 | 31.9 |
| A later turn | 15.8 | 20.2 | 7.4 | 8.5 |
| A turn, after the aggregator closed the connection at its limit | 5.3 | 0.2 | 21.5 | 19.5 |
| An upload, after the same | 3.6 | 0.1 | 36.4 | 35.0 |
| Standby that was not declined | 5.3 | 6.5 | 7.9 | 8.4 |
| Other uploads, such as duplicates | 0.8 | 0.8 | 1.0 | 1.2 |
| **All handshakes** | **69.6** | **66.7** | **106.0** | **104.5** |
| Declined connections | 52.9 | 59.5 | 56.5 | 58.2 |
| Uploads on an open connection | 60.0 | 63.6 | 18.2 | 19.2 |
| Turns on an open connection | 21.2 | 22.3 | 9.3 | 10.2 |
| Standby on an open connection | 9.5 | 1.7 | 3.0 | 0.3 |

It is the aggregators that reach the limit of 20,000 open files. In `reference.json`, waits for standby took 15% of their connections, and saved almost nothing.
A device now keeps its connection only for a turn, up to one round ahead. No policy helps the Commons, where **half of all handshakes are due to the limit**.

A check-in that selects starts only 1.2 turns. A device's turns are aligned, but its studies' rounds open at different times.

## What each step gains alone

A step of the server ran on one aggregator beside an unchanged one, for 65 s of `reference.json` at scale 0.4 or 0.5 without consent events.
The others are whole runs side by side, at scale 0.1 or 0.12. A difference of 2% is within the noise.

| Step | Aggregators' CPU time, % | Decision |
| --- | --- | --- |
| **Aligned turns** | -10, with 21% fewer handshakes | Kept |
| **One check-in for all studies, also with each upload** | -2, with 4% fewer handshakes | Kept |
| **Smaller transfers** | -4, with 18.3 KB per update instead of 47.1 | Kept |
| **Verify signatures at the end of each poll, and encrypt tickets with a cached cipher** | -6 / -13 | Kept. The tickets are 0.5 of that, by profile |
| **Wait for devices in the runtime's poller, and read TCP states with raw calls** | -4, of which the profile explains 1 | Kept |
| **Keep a connection only for turns, up to one round ahead** | 4% fewer handshakes | Kept |
| The last three together | -6 | |
| Only half a round ahead | 2% more handshakes | |
| Two rounds ahead | +6, with 13% more handshakes | Long waits displace uploads |
| A disconnected device's upload waits for its other uploads | No fewer handshakes in the Commons | |
| The same, and for its next turn (`variants/deferred-uploads.patch`) | -2, with 5% fewer handshakes in the Commons | A phone may be stopped while it waits |
| Poll every 30 ms instead of 20 | -2 / 0 / -2 | Adds to every round trip |
| Profile-guided optimization, from this workload | +3 / +1 | |
| A ballast of 400 MB | +4 | |
| CUBIC instead of BBR | +2 | |
| `MADV_FREE`, and stacks that never shrink | -2 | |

The builds of the fourth, fifth and seventh rows also differ in unrelated commits.
Deferred uploads were expected to remove a third of the Commons' handshakes. That guess assumed that a device trains its studies at the same time.

## Full scale

On an idle machine, `88a8957` used 305 s in the aggregators and 102 s in the replicas. `073840e` had used 298 and 110 s. A ratio of 1.3 allows 358 s in all.

Whole runs of `reference.json` under `perf` compare `cfa4453`, which precedes the steps in the fourth to sixth rows, with `5f5bac5`. Both had full cohorts and no violation.
The guest was shared, so they took 1.7 to 1.8 times the idle machine's CPU time, and missed revocation p99. Only their counts and shares are comparable.

**The profiles show no regression. The steps gain only at low rates.**

- At the full rate, verifying signatures at the end of each poll leaves their share unchanged. An aggregator without that step used 1% less than an unchanged one in the same overloaded run.
- The runtime's monitor thread has 1.3% with a blocking wait, and 1.2% without.
- Keeping connections only for turns saves 6,000 of 515,000 handshakes, and declined connections rise from 316,000 to 330,000.
- The cached ticket cipher saves 0.7%. Compressed downloads, BLAKE3, and the census with its outages each cost under 0.1%. Merging bookings has 0.6% in both.

| Connections of `5f5bac5`, by their first request | Full handshakes, thousands | Resumed |
| --- | --- | --- |
| A check-in that selects | 341.6 | 117.0 |
| A check-in that does not | 22.5 | 15.6 |
| An upload | 0 | 12.7 |

**Admitted standby was a wrong guess:** aggregators admitted 3,200 of 333,000 standby tokens, which is 0.6% of the handshakes, against 10% at scale 0.12.
Of 70,000 refusals of a due study, 60,000 were `not_covered` and 6,500 `not_due`. First rounds had 202,000 of the declined connections.

## What remains

The seconds apply the shares of `5f5bac5` to the idle machine's totals. The shares omit the counters of the table above, which took 2%.

| Aggregators' work | `cfa4453`, % | `5f5bac5`, % | Seconds |
| --- | --- | --- | --- |
| P-256 in handshakes: the key exchange, and the certificate's signature | 14.0 | 13.9 | 42 |
| Handshake messages, key schedule and ticket | 16.9 | 15.8 | 48 |
| Socket calls of handshakes | 6.8 | 7.4 | 23 |
| Accepting, polling, declining and closing | 11.4 | 11.8 | 36 |
| Receiving, parsing, encrypting and sending requests and responses | 17.6 | 18.1 | 55 |
| Signatures of devices | 6.5 | 6.7 | 21 |
| Deciding check-ins | 7.7 | 7.6 | 23 |
| Deciding uploads | 4.3 | 4.3 | 13 |
| Quota, bookings, the view, and other calls between nodes | 5.0 | 5.0 | 15 |
| Marking and sweeping | 4.2 | 4.0 | 12 |
| The Go scheduler, stack growth, and unattributed samples | 5.8 | 5.4 | 17 |

| Replicas' work | `cfa4453`, % | `5f5bac5`, % | Seconds |
| --- | --- | --- | --- |
| Connections and handshakes | 23.6 | 23.8 | 24 |
| HTTP and Connect | 7.0 | 7.2 | 7 |
| Handlers of consent writes, with their signatures | 5.0 | 5.3 | 5 |
| Handlers of devices' calls | 2.9 | 2.5 | 3 |
| Handlers of audits | 2.6 | 1.8 | 2 |
| Raft and its messages | 16.6 | 17.2 | 18 |
| Log writes | 6.8 | 6.9 | 7 |
| Apply | 6.4 | 7.0 | 7 |
| Streams, and calls of aggregators | 6.0 | 5.6 | 6 |
| The Go scheduler and monitor thread, garbage collection, and unattributed samples | 23.1 | 22.8 | 23 |

The replicas' shares omit the export, and compactions, which ended before the timed phase.

Connections are half of the aggregators' time. 90% of the handshakes lead to a selection, and 71% are full ones, nearly all a device's first. No schedule can remove those.
Only changes to the cryptography are left. Their gains are estimates from the profiles.

| Not built | Gain, % | Why not |
| --- | --- | --- |
| A TLS 1.3 server of our own, without allocation | 13 | Unreviewed protocol code on the public port |
| [Signatures in vector lanes](signature-lanes.md) | 5 | Removed for the same reason |
| An Ed25519 certificate | 3 | Nodes would need two certificates, and real devices resume |

## Trading the replicas' latency for CPU time

In one full-scale run, all replicas switched every 500 ms among the 12 combinations of these variants. The figures are a regression over 239 intervals,
with standard errors of up to 1.5 for CPU time and 3.4 for latency. The guest was overloaded, and the run had 12 violations and a lowest cohort fraction of 0.94.

| Variant | Replicas' CPU time, % | Mean time to commit a write, % |
| --- | --- | --- |
| Entries 12 ms apart instead of 8 | -5 | +10 |
| Devices' reads share one barrier every 200 ms | -2 | +6 |
| Two processors instead of four | -9 | +9 |
| One processor | -24 | +52 |

`variants/replica-governor.patch` gives a replica one processor below half a core of load, and all of them after a delay of 10 ms.
Three pairs of `variants/replica-storm.json` ran side by side on a shared guest, without a violation.

| | Replicas' CPU seconds | Revocation p99, ms | Publish p99, ms |
| --- | --- | --- | --- |
| **Without a governor** | 40.5 / 40.7 / 41.2 | 34 / 38 / 35 | 64 / 63 / 80 |
| With it | 36.0 / 34.8 / 36.6 | 49 / 43 / 44 | 98 / 91 / 104 |

Four more pairs on saturated cores differed by at most 3% in CPU time, with revocation p99 from 170 to 390 ms.
The governor is not used. It would save about 3% of all servers' time, where the ratio of 1.3 needs 12%, and it delays revocations. It was not measured on an idle machine.

## Earlier profiles

These precede the changes above.

### The Commons

Two runs of `commons.json` on three separate servers gave 625 and 668 updates per CPU second. The first missed revocation p99, with 71 ms.
That is 1.09 and 1.17 times the [earlier](../measurements/separate-servers.md) 572, which was measured on other machines. Equally loaded aggregators of one run used from 517 to 741 s.

In the first run, 1.73 million updates took 1.50 million full handshakes, 2.30 million resumed ones and 1.48 million declined connections.
The shares are from Go profiles of 10 s early in the storm, of one aggregator in each run. The seconds extrapolate them to the first run.

| Aggregators' work | Share, % | Seconds |
| --- | --- | --- |
| Handshakes: key exchange 18, certificate signature 7, socket calls 8, messages, key schedule and ticket 21 | 54 | 990 |
| Accepting, polling and closing | 11 | 210 |
| Receiving, parsing, encrypting and sending requests and responses | 9 | 160 |
| Signatures of devices | 7 | 130 |
| Deciding check-ins | 6 | 100 |
| Bookings, the view, and other calls between nodes | 5 | 90 |
| Deciding uploads | 2 | 45 |
| Garbage collection and the Go scheduler | 6 | 105 |
| **Total** | | **1,830** |

A connection thus costs about 300 µs with a handshake, and about 40 µs if it is declined.

**The largest avoidable cost is the limit of 20,000 open files.** Three aggregators can keep 57,000 connections, and several times as many devices
are training, so most uploads connect again. The [simulation](alignment.md#designs) has 3.37 million handshakes with the limit and 1.79 million without.
By that estimate the limit costs 475 of the servers' 2,769 s, and the first run would have given about 750 without it. No run had a higher limit.

The replicas used 939 s for about 430,000 calls of patients and devices, or 2.2 ms each.

### The reference workload

One run of `reference.json --scale 0.2` with each build, side by side, under `perf`. **Neither run counts.** The guest's load average was 250 to 630, the generators
lagged by 4.4 s at p99, and both runs had short cohorts and missed their latencies. The retries favor the new build, and the small scale inflates fixed costs and standby.
Pairs at `--scale` 0.5 and 0.4 saturated the guest.

| | `1f132b5` | `d56ec6b` |
| --- | --- | --- |
| Updates per server CPU second | 476 | 539 |
| Full, resumed and declined handshakes, thousands | 78, 54, 28 | 74, 39, 75 |
| Device retries, thousands | 22 | 5 |
| **Aggregators, s** | **124** | **109** |
| Handshakes | 37 | 33 |
| Accepting, polling and closing | 9 | 10 |
| Requests and responses | 23 | 17 |
| Signatures of devices | 8 | 7 |
| Deciding check-ins | 10 | 11 |
| Bookings, the view, and other calls between nodes | 13 | 10 |
| Deciding uploads | 4 | 3 |
| Garbage collection, the Go scheduler, and unattributed samples | 19 | 17 |
| **Replicas, s** | **49** | **48** |

At full scale, 1,400 updates per CPU second allow all servers 303 s. The [floor](../measurements/roofline.md#the-reference-workload) used 214 s and the replicas 95 s,
both before the smaller transfers and the wider spacing. The target therefore needs aggregators that cost about as much as the floor, which was not measured again.

### The replicas

Shares in percent. The Commons' are from Go profiles of all six replicas, which omit the runtime's monitor thread. `perf` gave that thread 8% in both builds.

| Work | Commons, in the storm | Reference, `1f132b5` | Reference, `d56ec6b` |
| --- | --- | --- | --- |
| Connections, handshakes and signatures | 40 | 14 | 15 |
| Calls, with their reads | 30 | 18 | 21 |
| Raft and its messages | 10 | 21 | 19 |
| Log writes | 4 | 8 | 8 |
| Apply and compaction | 9 | 7 | 6 |
| Garbage collection, the Go scheduler, and unattributed samples | 7 | 33 | 30 |
