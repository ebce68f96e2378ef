# Row weighting

## Problem

An update was the mean gradient of a patient's rows. If the number of rows depends on the outcome, as in person-period data, the fit is biased. A sum is unbiased, but its norm is unknown, and clipping it brings a bias back.

## Options

A NumPy copy of the arithmetic ran 12 or 18 seeds of 2,000 patients. Each cell has the slope from the pooled coefficients, and the predicted risk over the observed one.

| Rows | Mean | Sum | Sum / mean row count | Sum / a scale fitted to the labels | Sum, adaptive clip norm |
| --- | --- | --- | --- | --- | --- |
| One | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.00 | 1.01, 0.99 | 1.02, 0.99 |
| Up to 12 periods | 0.95, 2.60 | 1.09, 1.05 | 0.98, 1.00 | 1.09, 1.04 | 1.01, 1.02 |
| Up to 60 periods | 0.90, 3.98 | 1.10, 1.06 | 0.68, 1.22 | 1.10, 1.06 | 1.00, 1.01 |
| More visits when ill | 1.03, 0.67 | 1.03, 0.75 | 0.99, 0.96 | 0.98, 1.00 | 1.01, 0.92 |
| 30 independent | 0.99, 1.00 | 1.00, 0.94 | 0.99, 1.00 | 0.96, 0.96 | 0.95, 0.96 |
| 30 with one label | 1.00, 1.00 | 0.96, 0.06 | 1.00, 1.00 | 1.00, 1.00 | 1.05, 1.00 |

The fitted scale needs a sample with patient IDs. Adaptation needs nothing, and already existed. Its target there is 0.02. With 0.2, the last row's risk was 0.48.
A low target also acts as a floor: at 0.01, the clip norm falls by at most 16% in 34 versions, so the few events of a rare outcome stay unclipped.

With 150 patients, the noise of the clipped share inflates the clip norm, and no option was good in every row. So small cohorts first used sums only with evidence of several rows, which left
[a bug](../bugs/small-cohort-weights-patients-equally.md).

## A trained scale

Adapting at every cohort size seemed the obvious fix, until the table gained a column: 30 rows with one **rare** label. There adaptation [fails at any size](../bugs/repeated-rare-label-is-clipped.md).
It counts clipped patients among all patients, but the bias depends on their share among the patients with an event.

No rule on one device can be right in both cases. A patient with 30 rows and no event looks the same in person-period data, where the sum is right, and with one label per patient, where the sum must be divided by 30.
So the divisor is a parameter of the model. A device that is clipped, or that has a row which the model mispredicts, moves it toward twice its own norm. All others abstain.
That takes up to 0.45 of the clip norm from those few updates, against the clipping indicator's 0.175, and FedAdam's steps do not shrink with their share.

Median predicted over observed risk, in 20 to 60 seeds of the NumPy copy:

| Patients | Option | One row, 7% | 12 periods | 60 periods | More visits when ill | 30 rows, one label, 20% | The same, 5% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | Mean | 0.85 | 2.42 | 5.06 | 0.55 | 0.90 | 0.93 |
| 200 | Sum | 0.86 | 1.08 | 1.80 | 0.32 | 0.22 | |
| 200 | Sum, adaptive clip norm | 0.67 | 1.06 | 1.83 | 0.77 | 0.78 | 0.38 |
| 200 | **Sum, trained scale, twice the rate** | 0.81 | 1.09 | 1.10 | 0.89 | 0.94 | 0.95 |
| 2,000 | Sum, adaptive clip norm | 1.00 | 1.00 | 0.99 | 0.97 | 0.98 | 0.27 |
| 2,000 | **Sum, trained scale, twice the rate** | 1.00 | 1.04 | 1.06 | 0.91 | 1.01 | 0.98 |

The rate alone repairs 60 periods, whose intercept had not converged: 1.03 with the adaptive clip norm. A `tau` of twice the noise keeps the loss of one-row studies as it was.
Weights by input norm now apply from a cohort of 330 instead of 2,400. With 600 patients and one row they moved the risk from 0.91 to 1.00, and with 100 they tripled the excess loss.

Storing the scale in the sum of the output biases, which softmax ignores, would need no further tensor. It gave 0.50 in the last column with 200 patients, and does not exist in a regression.
With the product's code, 200 patients and 11 seeds, the medians are 0.94 for one row, 1.04 and 1.10 for periods, and 0.98 for 30 rows with one label.

## Without privacy

SGD already takes more steps for more rows, so weighting by the row count would count rows twice. The weight is the batch's row count, and a partial batch takes a shorter step.
Dividing every gradient by the batch size would instead slow a study with one row per patient eightfold.

`ecg_beats` is unchanged: it clips nearly every update on purpose.

## Independent test

The tester was a model. It simulated 2,000 patients with 1 row, 10 rows, and 1 to 1,000 rows from a Pareto distribution, in three seeds each. Half of a feature's variance was between patients.

| Private model | Regression: RMSE over the pooled fit's | Classes: loss over the pooled fit's |
| --- | --- | --- |
| Linear, with 1 or 5 epochs | At most 1.005 | At most 1.004 |
| `mlp` | 1.022 | 1.037 |
| Two dense layers | 1.012 | 1.033 |
| The same with `batch_norm` | 1.014 | 1.046 |

Without privacy, the default SGD had not converged after 34 versions: the linear RMSE was 1.11 to 1.34 times the pooled fit's. Such a study has no version limit by default.
