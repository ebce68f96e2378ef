# Mirrors

## Problem

An accepted update lived in one process, and patients are paid only for included ones. Testers, which are models, found that a pause of one of three aggregators lost 758 of 2,325 updates,
a crash 18% of a round, and rolling restarts 46%. No count or metric showed it. `aggregator_loss.json` included 83% of its updates.

## Decision

[Architecture](../../docs/reference/architecture.md#mirrors) has the mechanism. The choices behind it:

- **The mirror is the next ready aggregator in a ring that alternates between sites.** Each aggregator streams copies to one peer and tallies to two.
- **The coordinator asks for mandates, not for origins.** Each reply lists its copies, and the coordinator requests those that nobody has accepted. A crash, restart, pause and failed sum are one case.
- **Background adoption follows the ledger's presence, and failover follows [link health](link-health.md).** A false silence of 400 ms then moves one batch, and not a round of updates.
- **An unconfirmed upload gets no response.** A refusal promises that nothing changed, and a paused mirror may already hold the copy. Only an upload that is not yet retained is refused.
- **Raw TLS streams, with group commit.** Payloads are written from the upload's own buffer, and large ones are read into the blocks that retain them. The mirror checks no signature.
- **Tallies were whole at first,** in the belief that they were small beside the updates. In rounds of 180 s they were, by calculation, [nearly as large](update-path.md#small-updates-and-rounds).

## What failed

- A copy first counted as late once the mirror's sum was collected. Uploads at the deadline were then included and never acknowledged. The coordinator now names the aggregators that it still collects from.
- Aggregators that are cut off from the coordinator were named as lost shares and awaited, which doubled the period of 1 s rounds in the simulation. They accept nothing for its studies.
- After a pause of the whole ledger, the first aggregator to return found both others silent, and published an overdue round without 83 updates. A late round now waits once more.
- In seed 31 of `TestRandomFaults`, an upload that had waited for its mirror was acknowledged 2.3 s after its mandate ended. The acknowledgement now checks the view again.
- A [partitioned coordinator overfilled the cohort](../bugs/partitioned-coordinator-overfills-cohort.md), and [mixed releases lost shares](../bugs/mixed-aggregators-lose-shares.md).
- An aggregator that resumed just after a collection was named as a lost share of a round that had opened during its pause.

## Results

The machine had 32 cores and a load average of 50 to 340 from other work, so latencies say little. Nearly every run missed `max_revocation_p99_ms`, as did the runs without mirrors.

| Run | Result |
| --- | --- |
| `aggregator_loss.json`, twice | No violation, and 99.96% included in both. On time: 86% at a load near 100, and 100% at about 55 |
| The same at scale 0.3, rounds of 60 s, every aggregator terminated in turn in each | No violation, 100% included, no SIGKILL |
| Generated schedules 1 to 7 of `faults.json`, scale 0.15, load up to 340 | All failed invariant 9 or 10. In three rounds two aggregators were starved together: 141 updates were lost, and all counted |
| Schedules 8 to 20 | Invariant 13 failed in 9 and 16, which are the last two entries above. Seven missed `max_publish_p99_ms` |
| Schedules 1 to 7 and 9 after the fix, load about 55 | No violation |
| Rolling upgrade from 1716145b under load, twice | Failed invariant 10 at a load above 120, and passed at about 55. Invariant 13 held in both |

## Cost

Updates per server CPU second, with per-device connections. Both builds ran at the same time, so that they shared the load.

| Workload | Without mirrors | With mirrors |
| --- | --- | --- |
| `reference.json`, scale 0.25, three pairs | 556, 576, 642 | 519, 533, 596 |
| `million_parameters.json`, scale 0.2, one pair | 78.5, peak 410 MiB | 63.6, peak 553 MiB |

## The alternative: devices resend until inclusion

It was not built. A build without mirrors in which every device sends its upload a second time, to another aggregator, is a lower bound of its cost.
The three builds ran side by side on a shared machine, once: 85 s of `million_parameters.json` at scale 0.12, and 95 s of `phones.json` at scale 0.08, without consent events or faults. Idle costs are large at those scales.

| Build | Updates per server CPU second: large model, phones | Connections per update | Device bytes per update |
| --- | --- | --- | --- |
| Neither | 46, 313 | 2.29, 3.36 | 1.81 MB, 19.0 kB |
| Mirrors | 41, 277 | 2.25, 3.36 | 1.82 MB, 19.0 kB |
| Resending | 40, 270 | 3.33, 4.56 | 2.91 MB, 25.8 kB |

Resending saves the servers nothing, moves the copy to the patient's link, and is impossible for a phone whose execution window has ended.

## Independent test

The tester, a model, wrote none of the first version.

- **Found and fixed:** the overfilled cohort, both losses among mixed releases, a [published upload that was refused](../bugs/published-upload-told-round-closed.md),
  a share that was wrongly named as lost, and mirrors within one site, whose loss took both holders.
- **Held:** 150 further seeds of `TestRandomFaultsOfOneAggregatorAtATimeLoseNoAcknowledgedUpdate`, and invariant 13 in generated schedules 9 and 16 at scale 0.15.
  Those two ran at a load average above 200, and each had one short cohort and missed its latency limits.
- `aggregator_loss.json` then passed unchanged, once, at a load average of 17: 99.97% included, publish p99 85 ms, revocation p99 21 ms.
