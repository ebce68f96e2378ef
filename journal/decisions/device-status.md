# Device status

## Problem

The portal showed the same green "Taking part" for a device that was never paired, an ineligible patient, and a file without a signed column.
With `qtc` in a study and `qt_corrected` in the app, 49 rounds aborted, and no message named the column. Such a device never checks in, so no server knew why.

## Where a status lives

| Option | Verdict |
| --- | --- |
| In the check-in | Not built. The devices in question do not check in, aggregators keep nothing, and every check-in would pay. |
| A signed record | Not built. "Not eligible" would stay in the log, its archive and the witness's copy for ever, and a locked phone would add records daily. |
| A command without a record, into the live state | **Chosen.** Raft replicates it and snapshots have it. No rule reads it, so `verify` has nothing to replay. A restore loses it, so devices [report again](../bugs/restore-loses-device-statuses.md). |

A row is keyed by study, patient, grant and the device's index in the grant. Reads skip the rows of ended mandates, and each replica
[deletes them hourly](../bugs/ended-mandates-keep-device-statuses.md). Deleting them in apply would add up to 8 deletions to each revocation, and miss expiries.
A command of the leader would race with the report of a new grant.

A device reports once per grant and then after a change, with a delay that doubles to 6 hours. It never reports what a model can cause on its records.

## Counts within P8

- Rounding alone fails: a recruiting researcher sees whose report moved the count past a multiple of 10.
- Fresh noise per request averages away. Fixed noise per count leaves the step visible.
- Omitting only "not eligible" fails too: only eligible devices reach the later checks, so an oversized graph would make "app too old" a count of them.
- A randomized response of one state among five came first. Its odds were 6 to 1 for a state, but [153 to 1 for one of 30 columns](../bugs/column-count-discloses-status.md).
- A randomized response per report, in unary encoding, was built next: a report counted for its true reason with probability 1/2, and for each other with 1/7. It allowed a guess that was right in 68% of cases.
  Worse, [a change of status proved eligibility](../bugs/device-counts-suggest-eligibility.md), because only an eligible device makes one.
- Counting only each grant's first report would keep the odds at 6 to 1, but a phone that was locked once would count as unavailable for good. That was not built.
- **Chosen:** the counts are withheld with those of rounds. A reviewer or an operator reads them.

Studies without withheld counts already show exact counts of rounds, so theirs are only rounded.

## Cost

An ordinary check-in is unchanged. Each grant costs one more call of the ledger. Measured with `fedfence bench` on a workload of only 4,000 grants in 13 s,
on a loaded machine, alternately, as CPU seconds of three replicas:

| Design | Without reports | With reports | Per report |
| --- | --- | --- | --- |
| One barrier and entry per report | 11.5, 14.0, 10.8 | 15.0, 17.4, 16.8 | about 1.1 ms |
| One per 400 ms and replica (**chosen**) | 12.9, 12.0, 13.1 | 15.7, 15.2, 15.7 | about 0.7 ms |

The entry was only a third of the cost, and not most of it as guessed. In a profile of the second design the handler takes 0.11 ms and the commit 0.05 ms. Most of the rest is the call's own TLS handshake.
`commons_short` has 4,000 grants, so that is about 3 s of server CPU in a run. Its effect on the main number was not measured directly.

Not built: the first report follows the read of the mandates within milliseconds, and could use that connection. That would remove more than half of the cost.

## Independent test

A model that wrote none of the feature tried it on real processes, with the Go and Python example devices.

| Tried | Result |
| --- | --- |
| A missing data file, and a missing column | `study show` names both, and the column. |
| A restart of every server | The statuses remain. |
| The restore of a complete log | [They were lost for good](../bugs/restore-loses-device-statuses.md). With the fix, both running devices reported to the successor. |
| 240 patients, recruited one at a time for a private study with criteria and 30 columns, half with a problem | See below. |

The researcher read the counts after each patient, and guessed that each rise of an estimate came from a patient with that problem. One run each:

| Problem | Right guesses, one state among five | Right guesses, unary encoding | Final estimates of about 120 |
| --- | --- | --- | --- |
| A missing column | 12 of 12 | 13 of 14 | 120 ± 40, and 110 ± 50 |
| Not eligible | 14 of 14 | 11 of 14 | 120 ± 40, and 140 ± 50 |

Those samples are too small to tell the two apart. With 40,000 simulated patients, the odds for the column fell from 153 to 3.7 to 1.

A wrong guess: that a missing column implies eligibility. The libraries read the signed columns of an ineligible device too, so it reports the same.
