# Training under noise

[Defaults that follow from the noise](private-defaults.md) replaced the defaults below. The limit still holds.

## Problem

The defaults of the built-in models were chosen without noise: updates have a norm of about 0.1, under a clip norm of 1. Noise
is proportional to the clip norm, so a study that passes any check on its cohort could still fail silently.

## Method

Offline, with the devices' training code, and clipping, noise and the optimizer in floating point. ε is 4, and every device contributes to each of 35 rounds.
The **ratio** is (σ/C)·√parameters / cohort. Figures are means over held-out folds of 4-fold cross-validation, repeated 3 times unless stated.
Gradients come from at most 250 devices per round, and the noise is that of the stated ratio.

The tables have one row per device: `examples/table/sample.csv`, and the breast cancer and diabetes tables that scikit-learn ships.

## Defaults

At a ratio of 1.5. The first four columns are macro F1. The last two are RMSE, where predicting the mean gives 77.

| Local rate, clip norm, server | Sample, linear | Sample, MLP 16 | Cancer, linear | Cancer, MLP 16 | Diabetes, linear | Diabetes, MLP 16 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1 or 0.01, 1, FedAvg: the defaults without privacy | 0.54 | 0.85 | 0.85 | 0.90 | 487 | 181 |
| 3, 1, FedAvg | 0.84 | 0.89 | 0.92 | 0.94 | 275 | 111 |
| 1, 0.3, FedAvg | 0.89 | 0.89 | 0.95 | 0.94 | 105 | 66 |
| 3, 1, FedAdam 0.03, `tau` 0.003 | 0.88 | 0.91 | 0.94 | 0.94 | 87 | 80 |
| **3, 1, FedAdam 0.01, `tau` 0.003** | 0.87 | 0.88 | 0.94 | 0.94 | 66 | 67 |
| 3, 1, FedAdam 0.03, `tau` 0.03 | 0.89 | 0.89 | 0.94 | 0.94 | 79 | 68 |
| 3, 1, FedAdam 0.1, `tau` 0.03 | 0.87 | 0.90 | 0.93 | 0.92 | 152 | 148 |

A local rate that makes most updates reach the clip norm gains the most by itself. FedAdam then removes the dependence on the clip
norm. FedAvg at 0.3 classifies as well here, but is 2 to 3 points worse with little noise. There FedAdam at 0.03 was the best
classifier, so the rate is 0.015 / ratio, at most 0.03, and at most 0.01 for regression.

## The limit

With those defaults:

| Ratio | 0 | 0.25 | 0.5 | 1 | **1.5** | 3 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sample, linear | 0.920 | 0.909 | 0.902 | 0.889 | 0.873 | 0.827 | 0.689 |
| Sample, MLP 16 | 0.919 | 0.924 | 0.923 | 0.896 | 0.875 | 0.751 | 0.529 |
| Cancer, linear | 0.977 | 0.970 | 0.964 | 0.948 | 0.935 | 0.920 | 0.888 |
| Cancer, MLP 16 | 0.973 | 0.971 | 0.967 | 0.953 | 0.940 | 0.899 | 0.696 |
| Diabetes, linear | 55.9 | 56.6 | 58.0 | 62.2 | 66.0 | 68.6 | 73.6 |
| Diabetes, MLP 16 | 57.3 | 58.0 | 59.4 | 63.0 | 66.6 | 84.8 | 112.0 |

There is no sharp threshold. At 1.5 every model is still useful. At 3 one loses 17 points and one is worse than the mean, so the limit is 1.5.

## The ECG model

Folds are by record, on the MIT-BIH training table only. The noise is that of 1,200 contributors, the local rate 0.1, and the batch all 32 beats.
Of about 40 settings, the best were repeated 8 times:

| Hidden units | Clip norm | FedAdam rate | `tau` | `beta1` | Rounds | Class V F1, held out | On the fitted records |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 0.03 | 0.03 | 0.0001 | 0 | 35 | 0.672 | 0.895 |
| **32** | 0.03 | 0.03 | 0.0001 | 0 | 35 | 0.678 | 0.903 |
| 64 | 0.03 | 0.03 | 0.0001 | 0 | 35 | 0.643 | 0.908 |
| 128 | 0.03 | 0.023 | 0.0001 | 0 | 35 | 0.681 | 0.907 |
| 128 | 0.03 | 0.1 | 0.001 | 0 | 35 | 0.668 | 0.895 |
| 128 | 0.03 | 0.1 | 0.001 | 0.5 | 35 | 0.661 | 0.901 |
| 128 | 0.03 | 0.1 | 0.001 | 0 | 24 | 0.626 | 0.874 |
| 128 | 0.1 | 0.1 | 0.003 | 0 | 35 | 0.650 | 0.892 |
| 256 | 0.03 | 0.07 | 0.001 | 0 | 35 | 0.644 | 0.885 |

The width hardly matters, so the demo takes 32, which needs a quarter of the work of 128. A clip norm of 0.3 cost 2 to 5 points, and a rate of 0.003 over 9.
100 rounds fitted the training records better, and the held-out ones 4 points worse. The test table was first used after these choices, for the figures in
[Training results](../measurements/training-results.md#results-on-real-ecg).

On the test table, a run of 100 rounds fell from 0.88 at version 30 to 0.65 at version 80. A lower rate for long runs was the obvious
guess, but the training table does not support it: rates of 0.025, 0.018, 0.0125 and 0.009 gave 0.650, 0.646, 0.656 and 0.651 held out. The rate is unchanged.

The demo selects every device in every round. With a fraction q of them, a patient's budget covers fewer contributions, but the noise in the mean still grows by 1/√q.

## The demo with those defaults

Class V F1 on the test table, with each seed run twice:

| Seed | Version 10 | Version 20 | Version 35 | Largest ε that a patient spent |
| --- | --- | --- | --- | --- |
| 1 | 0.83, 0.82 | 0.84, 0.87 | 0.83, 0.89 | 3.94, 3.88 |
| 2 | 0.81, 0.83 | 0.86, 0.86 | 0.82, 0.84 | 3.94, 3.88 |
| 3 | 0.82, 0.82 | 0.81, 0.83 | 0.89, 0.78 | 3.89, 3.82 |

## A third series on MIT-BIH

At `f7dd9b1`, on four cores, seeds 1 to 3 gave a class V F1 of 0.834, 0.860 and 0.885, at ε ≤ 3.95. **The third run failed invariant 10:** its round 29 selected
696 of 717 covered check-ins. The whole test suite had started on the same cores, so late check-ins are the likely cause. That was not confirmed.

## The default epsilon

Least squares guesses participants' labels 2 points better than others', within the limit of 5. The sum of a patient's versions gains 7.
The reconstruction test with that estimator, over 60 trials, whose standard error is about 0.3 points:

| ε | Contributions | Cohort | Labels right | Class V F1: median (range) of 15 |
| --- | --- | --- | --- | --- |
| 4 | 35 | 29 | 57.2% | 0.85 (0.81 to 0.89), at the demo's 3.65 |
| 4 | 70 | 41 | 57.1% | |
| 4 | 10 | 16 | 58.7% | |
| 4 | 35 | 87 | 57.0% | |
| 3 | 35 | 38 | 56.5% | 0.84 (0.76 to 0.88) |
| 2.5 | 35 | 45 | 54.6% | 0.85 (0.77 to 0.89) |
| 2.25 | 35 | 49 | 54.1% | 0.85 (0.82 to 0.89) |
| 2 | 35 | 55 | 54.2% | 0.87 (0.81 to 0.89) |

The gain depends on the whole budget, so no other default removes it. F1 is on the MIT-BIH test table after 35 offline rounds of 1,200 devices, with the
servers' arithmetic and nothing retuned. The real demo with both budgets halved (ε ≤ 1.96) ended at 0.883, 0.798 and 0.870 for seeds 1 to 3, with no violation.

ε = 2 thus meets the limit and keeps the demo's F1. The default stays 4, which is the required value and which least squares meets. The price of 2 is 1.9 times the cohort.

## Reconstruction

```sh
go test ./internal/training/train -run Reveal -v
```

The test trains a logistic model on 486 synthetic patients, each with one row of 13 features and a balanced label. It then
estimates the rows from the versions and, as if an auditor had disclosed them, the manifests. A row is recovered if its label is right and every feature is within 0.1 standard deviations.

| Study | Estimator | Rows recovered | Labels right |
| --- | --- | --- | --- |
| `privacy: none`, cohorts of 100, 625 versions | Least squares | 486 of 486 | 100% |
| The default budget, all spent, in the smallest accepted cohort, 29. 30 trials | Least squares | 0 of 14,580 | 53% |
| | The sum of each patient's versions | 0 of 14,580 | 57% |
| The same, for patients who did not take part | Least squares | | 51% |
