# Samples

## Problem

Apple Health, FHIR and Fitbit files gave "no header names the column", and criteria on dates were refused. Each app had to turn its samples into each study's table,
so nothing enforced what a column meant. [The manual](../../docs/reference/samples.md) has the result.

## Decisions

Apart from the XML scanner, only the chosen options were built. The rejected ones were judged by the examples given.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Overlapping totals | The largest sum of intervals that do not overlap. | A priority of sources: `AddSample` has no source. The highest rate at each moment: a phone's 1,000 steps in ten minutes and a watch's same 1,000 in five of them give 1,500. |
| Windows | Whole local days, up to yesterday. | The last 720 hours: totals have two partial days, and a record changes in every round. Days of UTC: one day in Vietnam is split at 07:00. |
| An export that ends inside a window | Windows end [up to 7 days earlier](../bugs/locked-phone-has-no-totals.md), and then no `sum` or `count`. | A smaller total: it looks valid. |
| When a study may read | After the app's commit. | At once: eligibility is decided once per grant, and half a history would decide it. |
| Storage | One encrypted file per code and four days. | Pebble or bbolt: a deletion leaves the bytes. One file: memory grows with the history. |
| Amendments | Every change needs signatures. | A shorter window as narrowing: it changes what a criterion means. |
| Tables on real devices, and Python | Refused by name. | Accepted: a column of the right name could cover any period. |
| Units | A small parser of UCUM, in which % and mol are dimensions. | UCUM's own rule: it would turn an HbA1c of 48 mmol/mol into 4.8%, where 6.5% is right. |
| XML | `encoding/xml`. | A scanner of our own, which was built: it needs [a fifth of the CPU time](#speed), but an export is read once, and damage is for a library to detect. |

## Real files

Public reports of parsers showed these, and the tests have each: a malformed DTD and U+000B in exports of iOS 16, a repeated attribute, translated file names and ECG keys, decimal commas in ECGs,
percentages as fractions, `mmol<180.15588>/L`, and time in bed that overlaps sleep. A public ECG file at 513.625 Hz and a public excerpt of an export import without an error. No complete real export was available.

Of 132 variants of the four kinds of file, four gave another result silently: an entry with a misspelled `resourceType` was skipped. That is now an error.
ECG files with only carriage returns, or with added or reordered columns, are refused.

## Speed

One run each, on 16 shared cores with a load average above 60.

| Input | Time | Peak memory |
| --- | --- | --- |
| An export of 3 kB, as a process | 24 ms | |
| A generated export of 2.01 GB, nearly all of it within the windows | 149 s, with about 100 s of CPU time | 56 MB |
| Add and commit 1, 1,000 and 1,000,000 samples | 13 ms, 24 ms, 4.6 s | |
| Compute 12 records from those | 0.4 ms, 0.4 ms, 0.55 s | |

The 28 aggregates of the large export equal pandas' within 10⁻¹⁰: `FEDFENCE_EXPORT_BYTES=2100000000 go test ./internal/training/healthfile -run Generated -v`.

The same size through `device run`, on 16 shared cores with a load average of 100 to 400. The first two rows alternated, and the four from the second `encoding/xml` on ran at the same time.

| Version | Time | CPU time | Peak resident memory |
| --- | --- | --- | --- |
| `encoding/xml` | 108 s, 96 s | 111 s, 107 s | 104 MB, 103 MB |
| A scanner of our own, since deleted, and a cheaper comparison of samples | 30 s, 17 s, 18 s | 23 s, 19 s, 22 s | 104 MB, 109 MB, 102 MB |
| Also a garbage collection target of 25% | 33 s, 33 s, 28 s | 26 s, 35 s, 30 s | 97 MB, 93 MB, 95 MB |
| `encoding/xml`, as in the first row | 243 s | 119 s | 111 MB |
| With a target of 50% | 295 s | 145 s | 106 MB |
| With a target of 25% | 337 s | 185 s | 99.9 MB |
| With that target and `RawToken`, which checks no nesting | 325 s | 176 s | 102 MB |
| `encoding/xml` with a memory limit of 38 MiB instead | 157 s | 109 s | 95 MB |
| **With a memory limit of 32 MiB** | 200 s | 106 s | 91 MB |

About 51 MB of that are pages of the executable, so the limit of 100 MB held only in the smaller test process. In that process, the target of 25% saves 9 MB, a memory limit of 30 MiB 11 MB, and blocks of two days 4 MB.
With the scanner alone, a profile had 7 s in the store, 4 s in the scanner and 3 s in `time.Parse`. Computing a table from the 3.5 million samples takes about 3 s, twice in each round.

## Independent test

A model that wrote none of this tested it, and fixed [partial histories](../bugs/partial-sample-history-is-read.md), [totals at night](../bugs/locked-phone-has-no-totals.md), [ECG labels](../bugs/ecg-label-of-another-recording.md),
[remaining samples](../bugs/samples-outlive-their-mandate.md), [one bad value](../bugs/one-sample-stops-every-study.md), [the holdout](../bugs/held-out-rows-share-samples.md) and [the fields of a segment](../bugs/segment-exceeds-field-limit.md). These held:

- Published statistics had no sample of an unsigned code or window, and days of 23 and 25 hours had the right totals, also with copies in UTC.
- After 20 pairs of concurrent `device run` were killed at random times, the published means equalled pandas'. A revocation by the patient's key emptied the store after 10 s, with rounds of 3 s.
- A Vietnamese archive of four ECGs gave the 30 segments of the two that were conclusive and in the window. A Java app trained on waveforms, texts and readings. Its deletion methods were not called.
- Of 109 variants of the files, ECG values that a spreadsheet had split into two cells were skipped silently. That is now an error. Another UTC offset moves a sample to another day, as intended.
- An import delayed check-ins, which [it no longer does](#check-ins-during-an-import).

## Check-ins during an import

An import ran in the session's loop, so for minutes a device made no check-in, read no mandates and resent no revocation. It now runs beside the loop.
The tables of the previous import are computed before it starts, and the studies use them from 5 s after its start until its end, but not past midnight. A decision on eligibility waits for the new data.
A second store with an exchange of directories was rejected: it doubles the disk space, and both would need pruning.

With rounds of 1 s and a new export that took 15 s, `device run` missed four rounds and contributed to the next ten. The first import still blocks, because no study has data before it. So does one after which no previous table is readable.

## Open

- The import reads only 19 MB per second of CPU time, most of it in `encoding/xml`.
- A device learns of a revocation in the portal only from the exchange. An ineligible one now [keeps no samples](../bugs/ineligible-device-keeps-samples.md). One that lacks data or budget, or whose study is paused, keeps them until it reads its mandates, up to 6 hours later if it is online.
  None of them is uploaded. Hourly reads would still leave a delay, for six times the reads.
- A watch's and a phone's readings that differ in their times or values both count. Two equal totals at one instant count once.
- Two files of different patients that each have a Patient resource are detected only by their dates of birth.
