# Times of the researcher's commands and library calls

A model that wrote none of these commands timed them on generated inputs: a small one, and about ten times the usual one. They ran on 10 cores that other work shared, with a load average of 90 to 190,
so the table has **seconds of CPU time**, of one run each. Elapsed times were from about half to five times those.

| Command or call | Small | Usual | Large |
| --- | --- | --- | --- |
| `study simulate`, logistic: 500, 20,000 and 200,000 patients | 0.26 | 3.8 | 31, in 690 MB |
| The same with 60 columns instead of 6, and as an MLP | | 11.6 and 9.6 | |
| Added by `--query coefficients`, for hazards | 0.06 | 0.8 | 8.1, or 5.7 for 60 columns |
| Added by `survival --by` | 0.02 | 0.3 | 5.3, or 0.8 for 60 columns |
| Added by `evaluate --by` | 0.17 | 0.7 | 10.9, or 3.4 for 60 columns |
| `study simulate` of the example CNN on MIT-BIH | | 49 | |
| `model predict`, logistic: 500, 20,000 and 200,000 rows | 0.02 | 0.21 | 1.5, in 119 MB |
| `model predict`, the CNN: 200 beats, the test table, and ten copies | 0.05 | 2.0 | 18, in 780 MB |
| `model export`: 6 columns, 60 columns, the CNN | 0.02 | 0.05 | 0.03 |
| `model card`: 11 versions of 1,000 patients, and 23 of 4,000 | 0.06 | 0.07 | |
| A step of a graph, in ms: logistic, the small CNN, an MLP of 2.1 million parameters, with batches of 32 | 0.012 | 0.26 | 11 |
| Import of Apple Health: 10 kB, 200 MB and 2 GB | 0.04 | 9.4 | 141 elapsed, in 53 MB |
| Import of a FHIR bundle: 12 and 200,000 observations | 0.01 | | 10.9, **now 5.9** |
| Import of 10,000 FHIR files | | | 6.5, **now 1.7** |
| `AddSample` and a commit: 1,000 and 2 million samples of a year | 0.09 | | 1.2, or **19 in random order** |
| Then `ReadTable`, one more sample with its commit, and 100 calls of `DeleteSample` | 0.01, 0.003, 0.19 | | 0.6, 0.003, 1.3 |
| Python's `predict_table` of a DataFrame: 500 and 200,000 rows | 0.06 | | 8.3, **now 3.1** |
| The same rows from a path | | | 1.6 |
| Python's `export_onnx` | 0.03 | | |
| Python's `simulate_study`, 34 versions: 200 and 5,000 clients | 2.3 | | **45** |
| `restore --rehearse` from a log archive: 1,000, 4,000 and 40,000 patients | 0.39 | 0.64 | 3.9 |

On a cluster, a query takes its rounds, and the command itself 0.1 to 0.4 s of CPU time. Python's `run_query` and `list_results` only run it, and were not timed.

## Fixes

Old and new ran alternately, and gave equal results.

| Change | Before | After |
| --- | --- | --- |
| A FHIR file without a word that marks a correction is parsed once instead of twice: the bundle | 10.0, 9.9, 8.5 | 6.5, 5.9, 5.9 |
| Also, files share their buffers: the 10,000 files | 6.7, 7.6, 7.8 | 1.8, 1.6, 1.7 |
| `predict_table` formats columns of doubles and integers directly | 8.1, 8.0, 6.8 | 3.2, 2.7, 3.1 |

## Remaining gaps

- `simulate_study` spends about 0.27 ms on each update of a tiny model, nearly all in Python's device code, so 20,000 clients take about three minutes. The profile has no large part: encoding takes 30%, and parsing the model and checking the client's signature 14% each.
- Samples in random order rewrite every block after each 4 MiB.
- `model predict` holds the table's text.

## Files as people save them

| File and command | Variants | Same result | Refused with the cause | A value missing on purpose | Misread |
| --- | --- | --- | --- | --- | --- |
| A table, `model predict` | 65 | 32 | 28 | 5 | 0 |
| A FHIR bundle | 53 | 40 | 12 | 1 | 0 |
| An Apple Health export | 10 | 9 | 1 | 0 | 0 |

## The README and the paper example

Both ran as written, from a clean clone, without a failure. The README's test command and a release archive were not part of this. The demo took 136 s including its compilation, and its checker found no violation.
Its small `morphology` study ends with an F1 near 0, as in 1716145b.

Separately, the test that compares a simulation with a cluster never ended on fewer than 16 cores: it held the only slot that its subtests waited for. That is fixed.
