# Defaults that follow from the noise

## Problem

The [first private defaults](private-training.md) were chosen by F1, which ignores calibration. They clipped nearly every update, so a record counted equally whether the model
predicted it well or badly. On 2,000 synthetic patients, an odds ratio of 3.4 came out as 13.6. For a rare outcome, 4.0 came out as 1.5.

## Method

Tuning used 15 tables. Ten are synthetic: one feature, two rare outcomes, 40 features, correlated features, a strong and a weak effect, four rows per patient, four classes, and regression.
Five are from R packages: `credit_data`, `mlc_churn`, `Wells`, `SLID` and `NMES1988`. Each was standardized once by a sample, and once by `ranges` from its minimum to its maximum.

A run has 2,000 patients, a holdout of 0.2 and 34 versions at ε = 4. It **passes** if its loss on the training rows is within 0.02 of the pooled fit, and its strongest odds ratio within 25%.
That ratio is per standard deviation, or between two categories. Searches used a floating-point copy of the arithmetic. The first and last rows below used the code of devices and servers.

## What each change gains

Rows 2 to 6 are each the best of 130 settings, on the 14 tables without the one-feature rare outcome.

| Change | Passes with a sample | With ranges |
| --- | --- | --- |
| None | 13% | 7% |
| Less clipping, and a retuned FedAdam | 92% | 76% |
| That, and momentum | 93% | 78% |
| Less clipping, and a rate that decays linearly | 99% | 84% |
| That, and momentum | 98% | 83% |
| Less clipping, decay, and a first round that standardizes | 99% | 99% |
| **The same, with the formulas below** | 99% | 98% |

Momentum adds nothing to decay, and would keep moving the model along a revoked patient's published update. No optimizer repaired skewed columns, whose mean is far from
the middle of their range. Standardizing does, so it became the default. The ledger holds that query, because `study create` can run long before approval and enrollment, and an ordinary query ends with its first aborted round.
It made the loss worse with 50 patients, slightly better with 100, and halved the excess with 1,000. It is used where a mean's standard error is at most 5% of the range.

## The formulas

A grid over cohorts gave the best gradient bound, in units of √(inputs + 1), and the best server rate:

| Cohort | 50 | 100 | 250 | 500 | 1,000 | 2,000 | 5,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Bound | 0.35 | 0.5 | 1 | 1 | 1.5 | 1.5 | 1.5 to 2 |
| Rate | 0.08 | 0.08 | 0.08 | 0.08 | 0.12 | 0.17 | 0.25 |
| Excess loss, geometric mean | 0.12 | 0.055 | 0.016 | 0.007 | 0.003 | 0.001 | 0.0003 |

Both grow with `L = ln(cohort * √versions / (12 * noise))`. The bound is `L / 3`, and the rate `L / (3.5 * √versions)`.

The first choice, with `beta2: 0.9` and a fixed `tau`, left the odds ratio of a rare outcome 24% low. The wrong guess was clipping: nearly twice the bound changed nothing.
The fit had not converged, because the first large gradients stayed in `v`. `beta2: 0.4` alone cut the error of the log odds ratio from 0.29 to 0.19, and a quarter of `tau` alone to 0.21.
With that `beta2`, a `tau` of `clip_norm / 300` and a rate 14% higher, it is 0.05. The weakest case that remains is 40 features, with an excess loss of 0.015.

An MLP did best at the same bound, with its hidden units counted as inputs, and at about half the rate. With 2,000 patients, its held-out loss on five classification tables fell from
0.84, 0.48, 0.76, 0.31 and 1.53 to 0.46, 0.27, 0.50, 0.18 and 1.17. The squared error of the one regression rose by 1%.

## The ECG preset keeps its defaults

Mean F1 of class V over six folds of the training records:

| Gradient bound | 0.3 | 0.3 | 0.3 | 2 | 5 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| Server rate | 0.03, constant | 0.12 | 0.06 | 0.06 | 0.06 | 0.06 |
| F1 | 0.57 | 0.58 | 0.55 | 0.49 | 0.50 | 0.44 |

So the bound stayed 0.3. The decaying rate looked harmless there, and was tried: the demo gave 0.81, 0.83 and 0.78 on the test table. Nine simulations gave a median of 0.80, against 0.86
with the constant rate, which was therefore restored. That one decision used the test table.

## Budgets for the evaluation

The privacy budget is kept by the default `version_limit`. Not selecting a patient with one contribution left would be exact, but needs a second kind of coverage in the ledger and the aggregators. It was not built.
A version limit does not suit the compensation budget, because rounds below the cohort size cost less. There the ledger opens a training round only if two rounds can be paid.

## Tables that were not tuned on

After the defaults were fixed, four tables of R's package `survival` 3.5 ran on a cluster, with one device per complete row, `ranges` and a holdout of 0.2. These are all runs.
Each cell has the held-out loss, and the strongest odds ratio.

| Table, patients | Outcome and features | Pooled | Run 1 | Run 2 | Earlier defaults |
| --- | --- | --- | --- | --- | --- |
| `flchain`, 6,524 | `death`: **age**, sex, kappa, lambda, creatinine | 0.4415, 3.94 | 0.4435, 3.75 | 0.4430, 3.80 | 0.6378, 29.49 |
| `nwtco`, 4,028 | `rel`: **histol**, stage, age, study | 0.3616, 6.42 | 0.3612, 6.54 | 0.3621, 6.24 | 0.5392, 23.79 |
| `rotterdam`, 2,982 | `death`: **nodes**, age, meno, grade, pgr, er, hormon, chemo | 0.6065, 2.28 | 0.6082, 2.37 | 0.6063, 2.47 | 0.9396, 5.96 |
| `nafld1`, a sample of 2,000 | `status`: **age**, male, bmi | 0.2340, 5.48 | 0.2325, 5.17 | 0.2336, 4.85 | 0.3477, 4.09 |

The margins of `study evaluate` covered the true loss, accuracy and AUC in all eight runs. Before, it printed a loss of 0.461 ± 0.041 for `flchain`.

Three further tables ran in the same way at 9204027, once for each ε, with a sample of 2,000 rows. They are the copies in the Python package `statsmodels`, and their columns were chosen before the runs.
These losses are over all 2,000 rows, to which the pooled model was fitted too.

| Table | Outcome and features | Pooled | Defaults | ε = 2.2 |
| --- | --- | --- | --- | --- |
| `cataneo2`, Cattaneo's births | `bweight < 2500`: **nprenatal**, mage, medu, monthslb, order | 0.2173, 0.53 | 0.2178, 0.52 | 0.2182, 0.50 |
| `racd10data`, from Cameron and Trivedi | `actlim`: **totchr**, age, educyr, female, medicaid | 0.5235, 2.17 | 0.5249, 2.26 | 0.5254, 2.50 |
| `randhie`, the RAND Health Insurance Experiment | `mdvis > 0`: **disea**, lncoins, idp, physlm, hlthp | 0.6046, 1.50 | 0.6053, 1.58 | 0.6063, 1.71 |
