# A scheduler without bookings

**The servers schedule from the ledger, with `schedule/rotation`.** Cohorts are at least as full as with bookings, except after a change of the round duration or under slow publication.
The price is that polling gains turns during outages. The first sections record the simulation that preceded the switch, and [The switch](#the-switch) what then changed.

## Problem

The servers kept bookings in every aggregator, on disk and on devices. Their bugs recurred because two promises exclude each other:
an unconditional bound on a patient's lead, and full cohorts. A prototype decided from ledger state alone, but its own model showed four gaps:
short rounds in 2.2% of random workloads against 0.7%, 0.57 declines per selection against 0.35, a fair share of 0.88 against 0.945 in `phones.json`,
and three short rounds against one after 30% of the devices go offline.

## Guarantees

A score is a turn count plus a fixed fraction. The level is the active patients' mean score, and a lead is a score minus the level.
The limit on the lead rises from 0.5 to 1 in the last fifth of a round's window. After the window of a round with a shortage, anyone may take a vacancy turn.

1. Outside vacancy turns, no selection in a contended study raises a score above the level plus 2.
2. A vacancy turn displaces nobody within the limit who arrived during the window.
3. A round fills if a cohort arrives within the limit. After a short round any cohort suffices, if those beyond the limit come after the window.
4. All aggregators decide alike, and a restart loses no scheduling state.

`rotation/guarantees_test.go` checks them on random histories. Each of four mutations of `AdmitsPatient` failed it.

## Comparison

Commit `790e9247` ran both policies with the same scenarios, devices and seeds, and with lists of eight appointments.
Constants were tuned on seeds below 2,000. These figures use seeds from 100,000. A round is short if it violates the benchmark's cohort invariant at 0.99.

| 2,000 random workloads | Bookings | Rotation |
| --- | --- | --- |
| With a short round (target: at most 20) | 4 | 10 |
| The 218 of them with offline devices and a storm, with the storm unscaled | 6 | 3 |
| Check-ins, declines per selection | 1.23, 0.71 | 1.01, 0.84 |

Three studies with shared devices need 0.64 handshakes per selection with bookings and 0.46 with rotation. With rounds of 13, 30 and 47 s they need 0.66 and 0.60.

Each row has 10 seeds, and each cell gives bookings / rotation. Check-ins and declines are per selection. A lead is a polling device's greatest over the honest mean.

| Scenario (cohort of patients) | Rounds | Short | Mean cohort | Check-ins | Declines | Lowest fair share, or lead |
| --- | --- | --- | --- | --- | --- | --- |
| reference.json | 40 | 0 / 0 | 1.000 / 1.000 | 1.05 / 1.00 | 0.39 / 0.44 |  |
| steady state | 130 | 0 / 0 | 1.000 / 1.000 | 1.05 / 1.00 | 0.18 / 0.19 |  |
| after 30% go offline | 80 | 2 / 0 | 0.995 / 1.000 | 1.11 / 1.00 | 0.15 / 0.58 |  |
| quota blocks | 120 | 0 / 0 | 1.000 / 1.000 | 1.10 / 1.00 | 0.40 / 0.69 |  |
| quota blocks, small cohort | 300 | 0 / 0 | 1.000 / 1.000 | 2.14 / 1.30 | 3.55 / 3.69 |  |
| openings up to 0.3 rounds late | 160 | 0 / 0 | 1.000 / 1.000 | 2.35 / 1.96 | 0.64 / 0.97 |  |
| late openings, 60% online | 160 | 7 / 0 | 1.000 / 1.000 | 2.01 / 1.99 | 0.39 / 0.65 |  |
| duration multiplied by 4 | 150 | 0 / 0 | 1.000 / 1.000 | 1.10 / 1.00 | 0.21 / 0.33 |  |
| budget of 1 | 160 | 0 / 0 | 0.179 / 0.179 | 1.09 / 1.00 | 0.36 / 0.45 |  |
| mobile.json | 60 | 0 / 0 | 0.948 / 0.947 | 1.18 / 1.00 | 0.10 / 0.26 |  |
| storm of 12% per round | 160 | 0 / 0 | 0.998 / 1.000 | 1.11 / 1.00 | 0.45 / 1.18 |  |
| continuous grants | 200 | 0 / 0 | 1.000 / 1.000 | 1.58 / 1.34 | 0.59 / 0.95 |  |
| grants quadruple a study | 240 | 0 / 0 | 1.000 / 1.000 | 1.68 / 1.42 | 0.56 / 1.44 |  |
| capacity limit | 120 | 0 / 0 | 1.033 / 1.000 | 1.02 / 1.00 | 0.20 / 1.07 |  |
| after a capacity limit | 80 | 0 / 0 | 1.000 / 1.000 | 1.07 / 1.00 | 0.04 / 1.26 |  |
| many_versions.json | 80 | 0 / 0 | 1.000 / 1.000 | 2.93 / 1.00 | 4.31 / 4.12 |  |
| start at full load | 40 | 0 / 0 | 1.000 / 1.000 | 1.04 / 1.00 | 0.19 / 0.31 |  |
| polling 100 of 300 | 1000 | 0 / 0 | 1.000 / 1.000 |  |  | 1.4 / 1.3 |
| polling 95 of 100, 1% offline | 1000 | 1 / 0 | 1.000 / 1.000 |  |  | 5.1 / 1.1 |
| polling 10 of 60, 55% online | 1000 | 0 / 0 | 1.000 / 1.000 |  |  | 4.9 / 2.3 |
| polling 30 of 100, late devices | 1000 | 5 / 0 | 1.000 / 1.000 |  |  | 3.2 / 2.3 |
| polling 90 of 100, outages | 1000 | 551 / 544 | 0.528 / 0.534 |  |  | 2.1 / 19.2 |
| polling 20 of 70, outages | 1000 | 474 / 448 | 0.574 / 0.602 |  |  | 1.7 / 8.0 |
| 30% go offline | 90 | 11 / 10 | 0.978 / 0.981 | 1.09 / 1.00 | 0.13 / 0.52 |  |
| 50% go offline | 90 | 8 / 9 | 0.947 / 0.935 | 1.12 / 1.00 | 0.07 / 0.50 |  |
| 90% go offline | 90 | 2 / 5 | 0.669 / 0.583 | 1.02 / 1.00 | 0.00 / 0.04 |  |
| end of a capacity limit | 110 | 20 / 23 | 0.933 / 0.928 | 1.07 / 1.00 | 0.04 / 0.99 |  |
| connection burst in rounds of 1 s | 80 | 0 / 0 | 1.000 / 1.000 | 3.56 / 1.01 | 3.58 / 4.50 |  |
| phones.json 1000 of 7000 | 90 | 1 / 4 | 1.000 / 0.999 | 1.28 / 1.12 | 0.08 / 0.21 | 0.943 / 0.947 |
| phones.json 1200 of 6000 | 90 | 0 / 0 | 1.000 / 1.000 | 1.22 / 1.09 | 0.07 / 0.45 | 0.924 / 0.937 |
| phones, 100 rounds | 960 | 9 / 0 | 1.000 / 1.000 | 1.28 / 1.11 | 0.27 / 0.30 | 0.912 / 0.920 |
| windowed 30 of 100 | 570 | 325 / 0 | 0.904 / 1.000 | 1.56 / 1.05 | 0.36 / 0.69 | 0.904 / 0.956 |
| windowed 50 of 600 | 570 | 157 / 0 | 0.938 / 1.000 | 4.44 / 3.57 | 2.98 / 1.48 | 0.942 / 0.855 |
| duration divided by 4 | 150 | 9 / 10 | 0.999 / 0.991 | 1.18 / 1.25 | 0.03 / 1.08 |  |

At 20 million patients, on one core of a loaded 2.8 GHz Xeon, filling the histogram and `ComputePlan` take 61 ms, and `ListAppointments` at most 1.8 µs.
The prototype sorted all scores and searched round by round.

**Not simulated:** server CPU and queues, so the late first rounds of 80 simultaneous studies are not reproduced (only their assumed load and late connections are);
the delay of quota requests; aborted rounds (except in the property tests); check-ins that also try a device's other studies; training time; and the upgrade.

## Causes, and what each change gains alone

Each row removes one change from the final policy. "Short" counts the 2,000 tuning workloads with a short round, with unscaled storms: 1 with all changes.
The fresh seeds have 10, so the constants fit the tuning set better than they generalize.

| Change | Cause that it removes | Short without it | Other effect without it |
| --- | --- | --- | --- |
| Invitations follow the measured arrivals | The prototype lowered them until a round filled late | 73 (constant overbooking) | `mobile.json`: 10 of 60 rounds short |
| The first round's reserve halves per round ahead | Its lists precede any measurement | 70 (reserve in one round only) | |
| Shortage below a surplus of max(0.09 K, 3√K) | A fraction of K ignores a small cohort's variance | 21 (0.1 K) | |
| A small cohort's window is a quarter of the round | Patients revoked before their late appointments | 20 | |
| After 3% of the patients leave, each check-in is invited to the next round | Lists that are several rounds old invite too few | 11 | Storm of 12%: 8 of 160 rounds short |
| An invited fraction from 0.8 on becomes 1 | When budgets end, the rest cannot be recalled | 9 | |
| A round that fills late invites its check-ins to the next | Feedback through the ledger takes two rounds | 4 | 30% go offline: 2 short rounds, not 1 |
| At least 90 spare devices, or 4 cohorts | Late devices | 4 | Late devices: 119 of 1,000 rounds short. Declines 0.91, not 1.10 |
| Overbooking of 1.185, not 1.25 | Declines equal the overbooking | 1 | Declines: 0.49, not 0.44, in `reference.json`; 0.26, not 0.20, later |
| The limit is 1 throughout a long window | A rarely awake device cannot wait for it to rise | | Fair share 0.896, not 0.943 |
| Long window from 5% of windowed selections, not 50% | Always-on devices filled the round before the others woke | | Fair share 0.67, not 0.94, in "windowed 30 of 100" |
| A shortage invites rarely awake devices to the window's end | They came only at openings, and got no vacancy turn | | If only they remain, cohorts of 50 stay at 0 to 2 |
| Vacancy turns (from the prototype) | | 263 | Lead under outages 2.4, not 8.2, in 60 rounds |
| Vacancy turns need a shortage (from the prototype) | | 1 | Lead among late devices 38.7, not 2.3 |

## What failed

These ran on intermediate versions, so each figure has its own baseline.

- The prototype's controller (double, or times 0.75): 0.96 declines per selection in the steady state of this simulation, against 0.20.
- Lowering the overbooking by 0.9 per round ahead in every plan: 54 short workloads of 1,131, against 23.
- Inviting every patient 1.5 turns behind, doubling after a short round, limiting the decrease, a shortage in the first round, and a second appointment after a refusal: 23 each.
- Extrapolating the loss of patients: 10 of 2,000, against 12. It reaches only lists issued after the storm began.
- Inviting each check-in after a shortage, instead of in a round that fills late: two short rounds after 30% go offline.
- No declines during a shortage: 14 of 1,500, against 16, for 0.03 more check-ins. Lists of four: 9 of 1,790, against 10.
- Vacancy turns only up to a lead of 2: 106 of 1,131, against 23.
- Later appointments in a long window: 0.003 of fair share. The guess that full rounds displaced the rarely awake devices was wrong: the limit refused them.

## The switch

### Turn counts

| Option | Verdict |
| --- | --- |
| A table in apply, stored like `spent` | Rejected without a measurement. Each `Publish` would touch 20,000 scattered counts, loading would read earlier records, and the stream would need the table's lock. |
| One bitmap per count | Rejected. It rewrites about 400 KB per round for 500,000 patients. |
| **A ring of 32 opaque `TurnUpdate` rows per study** | Each lists the selected patients and restates a 32nd of the counts, so the latest 32 determine all. Apply writes one row and deletes one. A view keeps one byte per mandate. |

For 20,000 of 500,000 patients an update has about 56 KB, which doubles a `Publish`. No rule of apply reads it, so `verify` only replays it, and `promisecheck` recomputes the counts.
The coordinator reads every mandate once per round: the histogram and the plan of 20 million took 84 ms on a shared machine.

The fraction of a score is a golden-ratio hash of the patient's first mandate index, and not of a device key: a view lacks the key of a mandate that has ended, and a rotation of the secret would change all scores.
Because it is public, a device could invert its appointments for the level and the rate, and so count the patients with budget left.
A study with secret counts therefore rounds the level to a quarter of a turn, and the rates to four bits.

### No change of the device protocol

A standby appointment with its evenly spaced fallbacks already expresses a short list, and its opaque proof can carry the last selected round and the length of the execution window.
So all devices, those of 1716145b too, run the same code as before. An appointment is on standby only if it is predicted after 70% of a cohort has come, because a standby device does not retry.

| List | Check-ins per selection: `reference.json`, storm of 12%, capacity limit | Short among 2,000 | Other effect |
| --- | --- | --- | --- |
| Eight free times, with a new format | 1.00, 1.00, 1.00 | 10 | |
| One standby and its fallback | 1.00, 1.33, 1.13 of the limit | 6 | |
| Up to seven, always spaced evenly | 1.00, 1.02, 1.01 | 18 of 166 seeds | It skips the near rounds that a first plan needs. |
| Up to seven, until the first unequal gap | 1.00, 1.27, 1.18 | 5 | |
| **Evenly spaced, unless the plan is a first one or invites most patients** | 1.00, 1.27, 1.04 | 6 | Mixed durations need 0.70 handshakes per selection, against 0.66 with bookings. |

### Late rounds keep their duration

The design shortened a round that opens late. That would change what `round_duration` promises, so later rounds make up for the delay from their allowance, which became a tenth of the duration, at most 900 ms. It now [follows the publications](update-path.md#the-allowance-for-publication).
After a delay of a third of a period, the due times start anew. With openings up to 0.3 rounds late, 31 of 160 rounds were then short, because early devices were declined in the previous round.
A device in the second half of a round now keeps the next one, which left none. With 40% offline as well, 33 of 160 still fill only in their second half, against 7 with bookings and 0 with shortened rounds.

### What was open, and what each change gains

| Change | Without it | With it |
| --- | --- | --- |
| Each round invites 16% of the patients, up to four cohorts, while the aggregators are idle | Full 6 rounds after 90% go offline | 2 rounds |
| The level never decreases | 20 rounds later, a cohort of 166 of 300: raising absent patients to the minimum count made them active again | 300 |
| The invited fraction does not follow the number of active patients | A cohort of 288 in that round | 300 |
| A capacity limit invites 40% of the full cohort, and a growing cohort invites each check-in again | 598 of 1,000 in the third round after a long shortage, and 703 with only the first part | Full |
| A device that is rarely awake returns earlier by the overbooking | Cohorts of 30 to 39 of 50, if only such devices remain | At least 40 |
| Aborted rounds count turns | On real processes, 30 polling devices that never uploaded took about 13 turns each and the honest ones 1 or 2, and every round was aborted | 5 to 7 each |

The design counted only published rounds. No simulation had aborted rounds, and the acceptance test found the stall.

These did not help: inviting every check-in during a shortage (after the duration is divided by 4, a cohort of 318 of 500 against 301), and treating the first round of a new duration as a first round (366).
That round stays short. Polling under repeated outages stays too: 12.6 turns in 100 rounds with the servers down half of the time, all beyond 3 as vacancy turns.

With 2,000 seeds from 500,000, which no tuning saw, 3 workloads have a short round, and 2 of 205 unscaled storms. `FEDFENCE_LONG_TESTS=1 go test -v ./internal/aggregation/schedule` prints the current table.

### On real processes

Each workload ran once at full scale, at `4185ca2e`, two others beside it on an otherwise idle machine with 32 cores.

| Workload | Cores | Lowest cohort fraction | Result |
| --- | --- | --- | --- |
| `phones.json` | 12 | 1.000 | Passes. The lowest fair share is 0.922, against 0.945 with bookings. The generators lagged by 4.9 s at p99. |
| `mobile.json`, `faults.json` | 12 | 1.000 | Pass |
| `aggregator_outage.json` | 8 | 1.000 | Passes |
| The rolling upgrade, with the clients of 1716145b | 8 | 1.000 | Passes. On a busy machine it failed twice, with a generator lag of 7 s. |
| `reference.json` | 16 | 1.000 | No violation, but the p99 of revocations is 61 ms, above 50. |
| `many_versions.json` | 8 | 0 | **Fails,** with 586 violations in 30,464 rounds and a generator lag of 200 ms at p99. It was not run alone. |

**`reference.json` needed 2.64 connections per update, against 1.98 in release 1716145b.** A shrinking study [recalled a whole second cohort](shrinking-invitations.md).

Two rules of admission came from real processes, and the simulation has only the second. A check-in for another study takes quota in a long window only while the round is behind a linear pace,
because the lowest fair share of `phones.json` was 0.78 at a tenth of its scale; with the rule it was 0.82 at a twentieth, and both runs shared the machine.
And admission enforces a capacity limit, because a connection with a ticket is never declined.

### Size

The switch removed 1,486 lines from `schedule`, `round` and `server`: 7,292 before it, and 5,806 after. Release 1716145b had 6,261. Mirrors, sites and restores had added the difference.

## Independent test

The tester was a model. The ledger's filter withholds plans and arrivals from researchers. Two replies to devices disclosed too much, and are fixed:
[a redirect](../bugs/redirect-discloses-selection.md) and [a late round's appointments](../bugs/appointment-discloses-selected-count.md).
`verify` and a witness accepted a ledger with plans, turn updates of aborted rounds, continuous regrants and revocations, and four leadership transfers.

| Replaced check | Verdict |
| --- | --- |
| `rotation/guarantees_test.go` | As strict as guarantees 1 to 4 |
| `appointments/lead` | **Less strict; tightened.** It allowed a vacancy turn after a quarter of any round, and now after the plan's window. It trusted `has_shortage`, which `appointments/shortage` now recomputes. It still trusts the level and the covered count. |
| `appointments/turn-counts` | **Wrong; replaced.** Views saturate a count at 255 above the minimum, and the rule did not. A run of seven minutes with faults of aggregators had 23 violations from that. |
| `appointments/not-due` | Less strict than guarantee 3: it accepts any refusal above a lead of 0.5, because a refusal names neither its round nor its time. |
| A lead of three turns, not two | Less strict, as the guarantees are. With the earlier bound, 10 of 11 scenarios fail. |
| Fair share 0.90, alignment 1.1, 670 arrivals | Less strict. The earlier limits fail: 0.916 against 0.92, 0.718 against 0.693, and 666 against 625. |
| The capacity tests, a quartered duration, late openings | Less strict. The changelog lists these regressions. |
| Deleted tests of bookings, proofs and outage tracking | Their mechanisms are gone. |
