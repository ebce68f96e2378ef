# The bound of two turns under faults

## Problem

The promise check with three replicas and seed 63 broke `appointments/lead`: one polling patient was selected in 13 of 17 rounds.
`TestPollingGainsAtMostTwoTurnsUnderRepeatedFaults` reproduces it. Its servers are down half of the time, and half of the outages end with a restart.
Polling devices got up to 56 turns ahead of an honest one in 200 rounds.

An outage looked like absent devices, and the schedule drew four wrong conclusions:

| Conclusion | Now |
| --- | --- |
| Attendance is low, so every online patient is needed, at any lead | A round with an outage does not change the attendance. Bookings carry the last value across a restart |
| The round will be short, so a due patient is needed | That holds only after a whole round without an outage, and only with the appointment's proof |
| The next round lacks devices, so an early check-in is booked for it | An early check-in advances an appointment only within the bound |
| The level is the mean of those with an appointment ahead, who after an outage have the most turns | Always-on patients who were absent before the outage ended count too, until they are three turns behind, and for at most four rounds |

Also, a later booking from a stale aggregator replaced the count of turns. A merge now keeps the higher count.

## Designs

Short is the number of [random workloads](full-cohorts.md) with a short round. It was 2 of 1,000, and 8 of 2,000. The lead is over the mean of the honest devices.

| Design | Lead under faults | Short |
| --- | --- | --- |
| [A cap on the lead](../variants/lead-cap.patch) | Not measured | Four other tests failed, with down to 384 of 500 |
| [Mark patients who check in twice in a round](../variants/polling-flag.patch), and cap only those | 3. A device that polls once per round reached 9 | 11 of 2,000 |
| The same, and no standby beyond the bound | 2. That device reached 8 | 11 of 1,000 |
| **Each aggregator records when it last failed to serve** | 2.2, that device included | The same 8 of 2,000 |

In the third design, the old level let frequent polling reach a lead of 5, and advancing appointments at any lead let it reach 3.
Without the attendance in the bookings, a study that needs every online patient had a short round after nine of ten restarts.
At first, a quota request that reached the coordinator before its view had the round also counted as an outage. That left rounds short without any fault.

## A stall that the bound caused

A reviewer let 90% of the devices go offline for good, two rounds before an outage. They then held the level, and the others never got three turns ahead of them.
If those others were phones or sent no proofs, no later round selected anyone. Hence the limit of four rounds.

With an outage in every round, however brief, they still held it, and even always-on devices got no turn. A pause of 250 ms or one failed check-in counted as an outage, and long rounds always have one.
An outage must now affect 2% of a round's duration or cohort. A study with mostly absent devices still stops while every aggregator has such an outage in every round.

Even without an outage, phones beyond the bound were refused wherever most bookings were those of always-on devices. Selections of 50, from 10 to 40 rounds after the loss:

| Refused beyond the bound | Long windows | Short windows |
| --- | --- | --- |
| Every phone | 0 to 50, mostly below 15 | 0 in 11 rounds |
| Rarely awake phones | 41 to 50 | 0 in 11 rounds |
| Every phone, while attendance is above 0.75 | 0 to 50 | 36 to 50 |
| **Rarely awake phones, while attendance is above 0.75** | 41 to 50 | 36 to 50 |

Neither change altered the greatest lead under faults. Devices without proofs still leave rounds short, or empty, until the absent ones have missed their appointments.

Seed 63 then had no violation in three runs, all before `0596f23`. Its polling devices send no proof, so a fourth run ignored proofs, and had none either.

## Limits

Later fixes [capped the lead after an outage](../bugs/polling-lead-after-outages.md), ended [the stall under constant outages](../bugs/outage-in-every-round-stops-study.md), and [no longer require the proof](../bugs/devices-without-proofs-leave-rounds-short.md).

- The lead exceeded 2 in 2 of 10,000 simulated rounds, with at most 2.2. One honest device that outages keep from several appointments falls further behind, and is owed those turns.
- An aggregator knows of its restart, a pause, a stale view and an unreachable coordinator. A network failure between it and all devices still looks like absence.
- A strict bound and full cohorts exclude each other when the rotation suddenly gets faster, because a sleeping device cannot be invited. Rounds that become four times shorter are an example. The cohort then wins, and the sleepers catch up.

## A quota bypass

A check-in that waited for quota across a round change marked its patient as selected in the new round, where the next check-in then needed no quota.
That may explain 214 selections for a cohort of 200 on an overloaded machine. A visit now names its round.
