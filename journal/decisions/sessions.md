# Sessions and max-min fair turns

## Problem

The [queue of appointments](appointments.md) assumed a device that is always on. A phone that woke for 30 s every 15 minutes made 1.3 contributions,
against 19.6. Each study also scheduled a device apart, and a connection is over half of an aggregator's cost.

## Designs

| Design | Outcome |
| --- | --- |
| One appointment per device, and none per study | Not built. A declined standby, a missed turn and an aggregator of the last release each need the study's own time |
| Book a turn near the device's appointments in its other studies | Not built. A slower study must skip to a session that is not booked yet, so every check-in would move bookings |
| Exactly one turn in each unit of the level, at the device's best time in it | Not built. By calculation the middle of the interval gets twice the density of its ends |
| Two consecutive turns in each session | Not built. It would halve the handshakes, but uses the whole allowance of two turns, and trains consecutive rounds on the same patients |
| **A count of turns, a level, and preferred times within two turns of it** | Kept |

The level is the mean count of the patients who wait for an appointment. It needs no state of its own, so it survives restarts and stands still in an outage.
Preferred times are those of [alignment](alignment.md). Standby derives from the turn's time, so it is neither stored nor counted.

## What each mechanism gains

The simulation of `internal/aggregation/schedule`, with one mechanism removed at a time. Phones are the wake patterns of `phones.json`,
for 13 rounds of two study sizes and two seeds. Shared is the part of a study's turns within half a round of another study's, for always-on devices.

| Removed | Lowest fair share | Lowest cohort | Check-ins per selection, phones | The same, always on | Shared |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0.89 | 0.99 | 1.36 to 1.65 | 1.05 | 0.82 to 0.84 |
| Turns in advance: every device is booked as if punctual | 0.36 | 1.00 | 1.43 to 1.63 | 1.05 | 0.82 to 0.84 |
| Bookings: every device comes as soon as it may have a turn | 0.16 | 0.86 | 1.86 to 2.84 | 2.63 | 0.48 |
| Room in the open round for the devices that will still wake | 0.74 | 0.97 | 1.28 to 1.52 | 1.05 | 0.82 to 0.84 |
| The measured rate of the level | 0.89 | 0.96 | 1.34 to 1.59 | 1.05 | 0.83 |
| One phase for all of a device's studies | 0.92 | 1.00 | 1.38 to 1.66 | 1.05 | 0.30 |

The row without bookings was not tuned, so it understates that design. A separate simulation of it reached fair shares of 0.84, at 0.9 handshakes per selection on `reference.json`.
Most of the phones' excess check-ins are first contacts: over 100 rounds the ratio is 1.3.

Of 2,000 [random workloads](full-cohorts.md), 8 had a short round, against 4 with the queue. All have offline devices, and seven have cohorts below 100.

## Wrong guesses

- Spare turns for patients who are ahead counted as supply. Standby was then declined, and polling devices got six turns ahead. Spare supply is now only standby.
- Enforcing the bound of two turns without exception left rounds at 59 to 75% after a shortage or a change of the round duration. Holding the level back also left rounds short. Only optional turns wait now.
- Counting a device as absent only after 250 ms left 30 of 1,000 workloads short. Without that delay, rounds of 1 s were overbooked, and polling devices got eleven turns ahead. It applies only after a round with high attendance.
- Aggregators booked a benchmark's first appointments for sleeping devices too, which never got them. Their first check-in was then early, and fair shares on real processes were 0.79.
- A chain of standby appointments drifts toward the offset of its turn, so none was left at the end of a window. The devices that a later round needs now get a reply instead.

## Faults

- **90% of the devices go offline.** Only a device that connects can be invited earlier. In a rotation of over ten rounds, each now gets up to three standby appointments if the aggregators are idle.
  That exceeds 1.25 cohorts of invitations, in declined connections. In the simulation a cohort of 300 among 8,000 selects about 90, 250 and then 300, where it took eight rounds.
- **A query after a pause.** The delay assumed that all covered devices were returning, but most still slept on their bookings. Those that come now form a queue with a fixed rate.
- **A restart of all aggregators.** Each drained by refusing devices, although no other could take them. Without a successor, an aggregator now serves its open rounds to the end.
  A crash still loses the accepted updates, because their key is only in memory.

## Limits

With 43% of 70 devices polling or lying, in rounds of 2 s, none of 30 runs exceeded two turns at a lag of 150 ms. At 500 ms, a quarter of the round, all did.
In about 14,000 simulated rounds of six other studies, one had a lead of three.

On real processes, `go test ./test/acceptance -run TwoTurns -long-fairness` runs that study for 35 turns. It first failed twice on a loaded machine.
Once small cohorts booked punctual devices half a turn earlier, three of three runs passed, and every device ended with 34 or 35 turns.

## Real runs

One run each, per-device, on a 32-vCPU guest that other work overloaded. The counts are valid, but CPU times and latencies are not comparable, so the CPU gain of each step was not measured.

| `reference.json`, thousands | Queue, from [alignment](alignment.md#result) | Sessions |
| --- | --- | --- |
| Full and resumed handshakes | 370, 311 | 376, 166 |
| Declined handshakes | 238 | 284 |

- **Standby from connected devices removed no declined connection.** Most belong to a study's first round, whose attendance is unknown. The rest insure against a storm, for which too few aligned devices are connected.
- In that run's profile, TLS handshakes took 39% of the aggregators' time, check-ins 9%, signatures 6% and uploads 5%.
- `phones.json` with P-256 keys had no violation, full cohorts, fair shares of 0.945 to 1.02, and 1.26 connections and 0.014 ledger calls per update. It reached 1,059 updates per server CPU second, and missed revocation p99 with 108 ms.
- At scale 0.15, all devices with windows of 5 s, or all with 100 s, had no violation and full cohorts. Both missed the latency limits.

Repeated faults broke the bound until [aggregators recorded their outages](lead-bound.md).

## Standby connections

`reference.json --scale 0.2` on 8 cores, with `assumedConnectionRate` scaled likewise, because a small run otherwise counts as idle. All runs passed.

| Design | Connections per update | Aggregators' CPU seconds, first series | Second series |
| --- | --- | --- | --- |
| **A first round invites two cohorts** | 1.99 | 91.5 | 97.1 |
| Busy aggregators invite only the usual standby (`b6c5fb3`) | 1.63 | 84.9 | 95.5 |
| Also accept every standby handshake, and keep the connection until the turn | 1.27 | | 100.0 |

A check-in on an open connection costs as much as a declined connection, so the last row gains nothing.
The second row was reverted: at this load, a study's first round is then full only if 85% of the devices are online, where half suffice.
Attendance that another study has measured cannot help a benchmark, whose first appointments all precede its first check-in.

The usual standby stays too. By calculation, aligned devices that are connected for another study have their turn in the same round, so few of them can replace a revoked patient.

## Size

The aim was fewer lines and constants than in `1f132b5`, and it is missed. Tests are not counted. Numbers are numeric literals other than 0, 1 and 2.

| Files | Lines, `1f132b5` | `4bb3b76` | Numbers, `1f132b5` | `4bb3b76` |
| --- | --- | --- | --- | --- |
| `schedule/`, without the next row | 1,209 | 1,401 | 71 | 85 |
| Its `allocation`, `link`, `meter` and `yield` | 455 | 618 | 44 | 54 |
| `round/` `appointment`, `booking_sync`, `idle`, `plan` and `quota`; `coordinator/quota`; `protocol/appointment` | 940 | 1,051 | 15 | 24 |
| `pacer`, now `schedule`, in both clients, without their session loops | 290 | 419 | 21 | 29 |
| Total | 2,894 | 3,489 | 151 | 192 |

Seven special cases of the forecast and the standby were removed one at a time. Six removals failed a simulation test or left more random workloads short.
The seventh, the forecast of waking devices before any measurement, passed, but has not been tried on real processes.
