# Training results

## Results on tables

The default private logistic model, in two runs on each of four tables of R's package `survival`. None was used for tuning. [Private defaults](../decisions/private-defaults.md#tables-that-were-not-tuned-on) has each run.

| Patients | Held-out log loss | Strongest odds ratio |
| --- | --- | --- |
| 2,000 to 6,524 | Within 0.002 of the pooled fit | Within 12% of the pooled fit |

## Results on real ECG

```sh
fedfence demo --train-data mitbih-train.csv.gz --test-data mitbih-test.csv.gz --seed 1
```

With seeds 1 to 5, the F1 of ventricular beats (class V) on the test table is 0.82, 0.78, 0.88, 0.84 and 0.90, after 35 versions at ε = 3.65.
The seed does not determine the noise, so a repeated run differs as another seed does.

| | Method |
| --- | --- |
| Data | The inter-patient split of de Chazal et al. (2004): 51,021 training beats and 49,712 test beats, each from 22 records. The test beats [decided](../decisions/private-defaults.md#the-ecg-preset-keeps-its-defaults) only against a decaying rate. |
| Devices | 1,588, each with 32 consecutive beats of one record, so they are not independent patients. |
| Rounds | Every device is selected, and 15% drop out. The demo's revocation storm and leader crash occur after version 8. |
| Model | `mlp` with `preset: ecg_beats`: 67 inputs, 32 hidden units, 5 classes, and the other [private defaults](../../docs/reference/study-files.md#built-in-models). |

The tables are not in the repository. To build them, write one row per annotated beat:

| Column | Value |
| --- | --- |
| `record`, `label` | The record's number, and the AAMI class: `N`, `S`, `V`, `F` or `Q`. |
| `rr_previous`, `rr_next`, `rr_local_mean` | Seconds to the previous and to the next beat, and the mean of the last 10 intervals. |
| `ecg_0` to `ecg_63` | Lead MLII in microvolts, minus its baseline (median filters of 71 and then 215 samples). Take the samples from 90 before to 165 after the R peak, at 360 Hz, and average each 4. |

The figures use the [MIT-BIH Arrhythmia Database](https://physionet.org/content/mitdb/1.0.0/) 1.0.0 from PhysioNet, by
George B. Moody, Roger G. Mark and their colleagues at MIT and Beth Israel Hospital, whose cardiologists annotated the beats.
It is available under the [Open Data Commons Attribution License 1.0](https://opendatacommons.org/licenses/by/1-0/). See:

- Moody and Mark. The impact of the MIT-BIH Arrhythmia Database. IEEE Engineering in Medicine and Biology Magazine 20(3), 2001.
- Goldberger et al. PhysioBank, PhysioToolkit, and PhysioNet. Circulation 101(23), 2000.

## What a researcher can learn

`go test ./internal/training/train -run Reveal -v` estimates the rows of 486 synthetic patients from a study's versions and, as if an auditor had disclosed them, its manifests.
Without privacy it recovers every row. At the default budget it recovers none, and guesses a balanced label right for 57% of the patients.

`epsilon: 2` [lowers the 57% to 54%](../decisions/private-training.md#the-default-epsilon). A study then needs 1.9 times the cohort for the same noise.

## Margins of queries

At the default budget, a count has a margin of 22 patients for one categorical column, and of 71 for nine columns with five histograms. The margins of means and shares fall with the number of patients.
`study create` predicts those of an evaluation:

| Patients with a held-out record | Loss | Accuracy | AUC, for a common outcome |
| --- | --- | --- | --- |
| 400 | ± 0.27 | ± 0.09 | ± 0.11 |
| 1,300 | ± 0.11 | ± 0.03 | ± 0.05 |

## A session of the phone library

These figures are from linux/amd64 on an AMD EPYC server. The session trains the private ECG `mlp` model on 100 beats, starting from the stored state.

| Quantity | Value | Command |
| --- | --- | --- |
| Native library, stripped | 13.5 MB, or 4.6 MB compressed | `.ci/check-mobile` |
| CPU time of a session with one update | 24 ms | `go test ./mobile -run '^$' -bench Session -benchtime 15x -cpu 2` |
| Bytes to and from aggregators, with TLS | 15.2 kB, on one connection | The same |
| Peak resident memory of the test process | 47 MiB | The same |
