# How many devices a shrinking study recalls

**After a loss of 3 to 9% of its patients in one round, a study invites a third of the devices that check in to its next round, and no longer all.**
It still recalls all after a greater loss, in a shortage, and when its cohort grows: `RoundPlan.needs_full_recall`.

## Problem

With the [scheduler without bookings](scheduler-without-bookings.md), `reference.json` needed 2.64 connections per update, against 1.98 in release 1716145b.

A small run counts as idle, and invites more devices. So these runs used `--scale 0.05` with builds in which `assumedConnectionRate`, the aggregators' connection limit and the
minimum spare counts were scaled likewise. That reproduced both figures. Temporary traces recorded each check-in in the client, and the reason for each appointment in the aggregators.

The storm of `reference.json` sets `IsShrinking` in nearly every study's second round. Every device that checked in was then invited to the third, in addition to its usual 1.185 cohorts,
and about one whole cohort found it full. The simulation of that workload loses an even 2% per round, below the threshold of 3%, so its test passed.

## Options

One run each on a shared machine, so only the counts mean anything. Connections are per selection, from the aggregators' counters of handshakes.

| `reference.json` | Per update | Full handshake | Resumed | `psk_ke` | Declined |
| --- | --- | --- | --- | --- | --- |
| 1716145b | 2.02 | 0.45 | 0.21 | | 0.39 |
| Recall of all devices (two runs) | 2.65, 2.67 | 0.42 | 0.01 | 0.70 | 0.21 |
| The same, and a device keeps its connection for a standby appointment | 2.68 | 0.43 | 0.02 | 0.75 | 0.16 |
| A threshold of 0.185 times the rate, in place of 3% | 2.20 | 0.42 | 0.01 | 0.47 | 0.21 |
| A third, except in a shortage | 2.14 | | | | |
| **A third, except in a shortage, after a loss of 9% or for a growing cohort** | 2.21, 2.18 | 0.43 | 0.01 | 0.48 | 0.21 |

New connections per selection by purpose, from the client's trace:

| | 1716145b | Recall of all | Chosen |
| --- | --- | --- | --- |
| Turn | 0.60 | 0.34 | 0.34 |
| Standby, selected | 0.01 | 0.25 | 0.27 |
| Standby, refused after its handshake | 0.00 | 0.48 | 0.27 |
| Standby, declined | 0.39 | 0.21 | 0.21 |
| Upload with a check-in | 0.01 | 0.05 | 0.02 |

`steady.json` needed 1.56 connections per update with 1716145b, 2.07 with the recall of all, and 1.74 with the higher threshold.

## What failed

- **Keeping the connection for a standby appointment,** the first guess. The aggregators are at their connection limit, so those waits displace uploads, whose new connections rose from 0.05 to 0.12 per selection.
- **Lost alignment,** the second guess. A connection for another study gives 27% of the selections, against 23% with bookings.
- **The higher threshold** shortened simulated cohorts: with 70% of the devices online and a storm of 9%, 11 of 80 rounds were unfilled, against 1.
- **A third except in a shortage:** "end of a capacity limit" had 20 short rounds against 11, and the mean cohort of `mobile.json` fell from 0.947 to 0.939.
  Its real run also had a short second round in a cohort of 25, with the scaled spare count of 5. No recall precedes a third round.

## Cohorts with the chosen rule

| Simulation | Recall of all | Chosen |
| --- | --- | --- |
| 4,000 random workloads with a short round | 10 | 10 |
| Their 417 unscaled storms | 6 | 6 |
| 48 storms of 2 to 11% per round, 3,840 rounds: short, unfilled | 4, 245 | 4, 247 |
| Their connections per selection | 1.44 | 1.31 |

No named scenario changed its short rounds or its mean cohort. `TestStormInvitesNoSecondCohort` fails with the recall of all.

## Open

The count is still a tenth above that of 1716145b, although the handshakes with a key exchange fell from 0.66 to 0.44 per selection.
A device with a ticket is never declined, half of the new connections that select are on standby, and a third of a cohort is still recalled.
Neither the CPU time nor a run at full scale was measured.
