# Appointments

## Problem

Every enrolled device checked in for every round, in its first quarter: about 6 connections per update for `commons.json`.
Selection was first come, first served, and a polling device was paid in 12 of 15 rounds against 1.6 for the others.
A round must fill in its first half from the first round on, although a device can be reached only when it checks in.

## Designs

| Design | Outcome |
| --- | --- |
| A keyed hash puts patients on a ring, and each round takes an arc. No state | Not built. Devices sleep through a change of the arc's length, so attendance, revocations and capacity take effect one rotation late |
| The coordinator decides every check-in | Not built. With 32 aggregators a batch holds about one check-in, and a failover still needs a replica |
| Deadlines on a fixed grid | Not built. It shortens rounds by the publication time. Appointments are times instead, and an early device is told to wait |
| **One booking per patient, on every aggregator** | Kept. All counts are sums over the bookings, which converge without coordination. The proof on the device is one more copy |

## What each mechanism gains

The simulation of `internal/schedule`, with one mechanism removed at a time. Short rounds break invariant 10, among about 605 rounds of 11 scenarios
and 5 seeds with cohorts of 400. Even is the part of the patients within one turn of the mean. Shares are those of 30 devices that poll
all aggregators ten times a second, relative to the others, at availabilities of 0.6 and 0.3. With all devices online they were 0.98 to 1.05 in every row.

| Removed | Short rounds | Worst round | Even | Polling share |
| --- | --- | --- | --- | --- |
| Nothing | 0 | 1.00 | 100% | 1.07, 1.12 |
| Measured attendance | 70 | 0.78 | 100% | 0.83, 0.58 |
| Standby | 31 | 0.46 | 100% | 1.06, 1.12 |
| The first round's larger standby | 20 | 0.53 | 100% | 1.07, 1.13 |
| Vacating ended mandates' appointments | 2 | 0.85 | 100% | 1.07, 1.12 |
| The lottery for late devices | 0 | 1.00 | 100% | 1.42, 1.69 |
| A missed appointment keeps its offset in the round | 1 | 0.97 | 100% | 1.13, 1.35 |
| Vacancies reserved for devices that will not be selected | 0 | 1.00 | 95% | 1.06, 1.12 |

[Full cohorts](full-cohorts.md) has the later mechanisms.

## Standby

The first version overbooked with ordinary appointments, and rebooked the surplus. That took 1.22 to 1.26 check-ins per selection, and 2.24 in
a study's first round, whose peak overloaded a 12-core run of `reference.json`. Keeping the surplus connected until the next round saves their
handshakes, but by estimate takes nearly as many descriptors as all uploads.

A standby device already has a later turn, so declining it needs no reply. Check-ins per selection fell to 1.05, and to 1.16 in the first round.
The declined connections still count in `connections_per_update`. A plain TCP or UDP query would be cheaper, but would be a second protocol outside TLS.

## Wrong guesses

- Devices that are still connecting looked absent, and overbooking was 1.32 instead of 1.24. Little's law now estimates their number.
- Topping up the next round whenever the forecast asked for it acted on every error in one direction. It displaced a quarter of the
  surplus to the end of the queue, and 6% of the patients were two or more turns from the mean. Top-ups now happen late in the window.
- Aligning a device's appointments across studies on the servers was designed but not built. Appointments whose windows overlap are
  less than half a round apart, so a device that keeps its connection for that long gets the same saving. That was wrong: [aligning the rounds](alignment.md) saves a quarter of the handshakes.

## Quota across restarts

Tickets outlive processes, and the count of selections did not: after a restart of all aggregators, a cohort of 100 had 125 members.
Binding tickets to a process would refuse valid updates, and a ledger record per block would add dozens per round. Each aggregator now appends all
limits to a file before it uses a block, and an unreachable process counts as having used its limit. If nobody knows the limits, the round selects no more.
That rule at first emptied three rounds of `faults.json`, which had changed coordinators just after opening. The opener now reports that it granted nothing.
One round of `commons.json` still selected nobody, probably after one unanswered call. A successor now keeps asking for 10 s.
Aggregators now also get the limits with the bookings, within 250 ms of the opening. Before, a coordinator that died before their first selection lost the round.
