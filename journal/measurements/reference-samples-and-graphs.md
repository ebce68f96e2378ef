# Samples, graphs and columns against outside references

The tester was a model. It ran the unchanged programs of `85f26b99`, with pandas 2.3 and 3.0, PyTorch 2.13 and ONNX Runtime 1.26 as references.
All files were synthetic. Each difference below appeared in two runs, and is stated as it was at that commit.

## Health samples

Each case had its own study and `device run` on a local cluster. `study statistics` gave the device's cells.

| Defect known from other projects | Result |
| --- | --- |
| A malformed DTD, and U+000B | Held, also with a repeated attribute. `&#11;` and U+FFFF refuse the export, with its line. |
| A watch's 12,500 steps and a phone's 12,200 | 12,500 from Apple Health, and from FHIR periods with times. **24,700** from FHIR periods of dates. |
| 73 `device` addresses of one phone | Held: 7,300 of 7,300 steps. |
| Units that follow the display setting | Held for 13 columns: 6.1 mmol/L gave 109.9 mg/dL, and `degF`, `lb`, `ft`, `mi`, `kJ` and `kPa` were right. **`st` is refused.** |
| `entered-in-error`, `cancelled` and deleted Observations | Held across files. A retraction without an `id` **leaves the earlier copy**. |
| Temperatures with an offset | Held: 20 `Cel` and 68 `[degF]` gave 293.15 K. |

These held too:

| Compared | With | Result |
| --- | --- | --- |
| 24 generated histories of 170 days, 16 as Apple exports and 8 as FHIR. They have travel among seven time zones, changes of daylight saving time, duplicates, two step sources, and exports up to 4 days old. | pandas | Equal means, deviations and missing counts of all 240 columns, within 2 × 10⁻⁵ |
| Eight apps on the phone library, built for Linux, with random additions, deletions and reopenings | A list in Python | 40 of 40 queries equal |
| An ECG at 512 Hz, resampled to 100 Hz | Its sine wave | Equal means at two positions, and a deviation 0.06% lower |
| A bound, HbA1c in mmol/mol, a truncated export, and two subjects' references in one file | | Refused, with the file and the line |
| A Python device | | Refuses terms with samples by name, as documented, so it has no values to compare |

These differed. All but the last had a control that passed.

| Input | Result | Expected |
| --- | --- | --- |
| One Observation, first `preliminary` with 250 and then `final` with 100. Likewise two `final` versions, or two amendments with only a `versionId`. | Mean 175, latest 250 | 100 |
| `amended` with 250, then `final` with 100 | 250 | 100 |
| An amended Observation of another server, with the same `id` | Removes the first server's | Both count |
| A second patient, as the only subject beside another Patient, by `subject.identifier`, or in another file | Published | An error |
| Three separate nights of 8 h in stages, from 22:30 | A `daily_sum` of 4 h, by the documented rule | 8 h |
| Steps in a file that is 4 days old, beside a new file of laboratory results | A week of 3,000 | 7,000 |
| FHIR steps, on a device whose date is ahead of the patient's | A day of 900 | 2,400 |
| `valueSampledData` whose `effectiveDateTime` precedes the window | None of its 168 points | All |
| An Observation contained in a DiagnosticReport | Skipped | Read |
| Two Apple exports in one directory | A since deleted sample counts. One in two display units counts twice. | The newer export |

## Graphs

Each module was exported, trained for one step on all rows by `study simulate`, and applied by `model predict` and ONNX Runtime.

| Modules | Result against PyTorch |
| --- | --- |
| 300 random sequences of convolution, pooling, normalization, dense and activation layers | All agree: parameters within 1.5 × 10⁻⁴ of the step, and probabilities within 3 × 10⁻⁷ |
| A module with an embedding, trained by `device run` on a cluster, with each of the three losses | Within 5 × 10⁻⁵ of the step |
| 41 modules with particular idioms | 29 agree, 3 are refused by name, `x[:, (0, 2)]` raises an `IndexError`, and 8 differ without an error |

- Layers under `torch.no_grad()` are trained. Batch normalization and dropout that the module keeps in `eval()` run in training mode. Those are four of the eight.
- `embedding((age / 10).long())` loses its truncation, and probabilities differ by 0.28. With `/ 7`, exact multiples differ too.
- At exact ties, the gradients of `relu6` and `amax` differ from PyTorch's.

## ONNX

26 models were compared with `model predict` on 300 rows: logistic, linear, MLP, survival and graphs. 22 came from simulations, half of them private, and 4 from a cluster after `--standardize`.
The rows had missing codes, implausible values and other spellings of categories. The largest difference was 1.5 × 10⁻⁷.

| Defect known from other projects | Result |
| --- | --- |
| The newest IR version | Held: IR version 8 and opset 17, which pass ONNX's full check. No older runtime was tried. |
| One column of probabilities for two classes | Held: two columns that sum to 1. |
| Right labels with other probabilities | Held, for two and three classes. |
| One-hot inputs | Held for every category of five columns, including `NA` and `None` as values. |
| A label from one raw score | Held: both labels occur, and equal those of `model predict`. |

A NumPy program reproduced the 19 built-in models from their files alone, within 5 × 10⁻⁷. It needed `fedfence.columns`, which **`fedfence.prediction_steps` does not name**.
Those steps omit the plausible range: followed literally, an age of 131 gave 287, where `model predict` gives 145. For survival they end at the hazards.

**`predict_table` differed** for a mapping of columns. It reads a masked cell's hidden value, and pairs Series by position despite their indexes.
It also copies a kept `Int64` column with a missing value through float64, which changes long identifiers.

## Columns

- One table of 400 rows and five criteria went to a `Participant` in 47 containers and dtypes of pandas, NumPy and Arrow. With 41, statistics and training had exactly the 25 rows that pandas selects, as did the statistics of `device run`.
  Five were refused by name. A flag of 1.0 and 0.0 met `flag = true` in no row.
- 96 spellings of a cell were tried under 19 criteria, without those that Python refuses under each. Go and Python selected the same rows, except that only Python strips U+001C.

## Failed runs

These were the tester's errors: a reference that assumed a narrower plausible range, a cell equal to a column's name, a `step` beside a segment, and a reference that expected 30 segments of an ECG just under 30 s.
One module with a gradient hook is not counted, because the reference's copy lost that hook.

Not tested: a real export, an import across midnight, the gradients of a private study, and cells that Python refuses but Go may accept.
