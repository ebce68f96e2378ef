# Rare outcomes

## Problem

With 20,000 patients, five features and an outcome of 0.5%, the default private model's coefficients were 0.57 times the pooled ones. The intercept must travel to −6, and by then the gradients are below `tau`.

## Options

A NumPy copy of the arithmetic gave these mean slopes from the pooled coefficients, the first column over 192 seeds. `tau` is in deviations of the mean update's noise.

| Optimizer | 20,000 at 0.5% | 8,000 at 0.75% | 2,000 at 3% | 6,000 at 30%, features correlated by 0.8 |
| --- | --- | --- | --- | --- |
| Earlier defaults | 0.57 ± 0.03 | 0.64 | 0.87 | 0.97 |
| `tau` 0.8, `beta2` 0.1 | 0.96 ± 0.08 | 0.89 | 0.89 | 0.77 |
| `tau` 4, `beta2` 0.1, twice the rate | 0.97 ± 0.07 | 0.93 | 1.02 | 0.87 |
| `tau` 4, momentum 0.5, 1.5 times the rate | 1.00 ± 0.07 | 0.94 | 1.04 | 1.02 |
| `tau` 4, twice the rate, damped reversals | 0.99 ± 0.08 | 0.95 | 0.96 | 1.04 |
| **That with `tau` 5 and weights by input norm** | 0.99 ± 0.06 | 0.94 | 0.92 | 1.02 |

The first choice was near the third row. Real tables then showed what the tuning had lacked: with a small `tau`, Adam steps by signs, oscillates along
the strongest direction of correlated features, and stops moving in the weak ones. The last column was added for that.

Momentum repairs it, but keeps moving later versions along a revoked patient's published update, so it is no default. An intercept from the sample's prevalence gave 0.96, and needs a sample.

**Damped reversals** accumulate only the products of consecutive updates with opposite signs. Each step has the direction of its own round. It is at most the rate, proportional to the update below `tau`, and shorter after an oscillation.

**Weights by input norm** bound the gradient without looking at the label, as in a Mallows estimator. Clipping at the same bound discounts only the events, and biased the slope by about 3%.
If the model is wrong for rows with extreme inputs, the fit differs a little from the pooled one.

## With the product's code

The test's 20 seeds at 0.5% were run for five designs in turn, of which 17, 17, 19 (momentum), 17 and finally 20 were within 15%. The lowest slope is now 0.851.
So those seeds are not independent of the choice. Of 100 others, 98 are within 15%, with a median of 0.98. At 5% and 25%, all 20 are within 4%.

Real tables from `statsmodels` and scikit-learn, with the median slope of nine runs. They prompted the last column above, but no constant was fitted to them.

| Table, outcome | Patients | Prevalence | Earlier | Now |
| --- | --- | --- | --- | --- |
| `randhie`, `hlthp` | 20,190 | 1.5% | 0.93 | 1.03 |
| `randhie`, `mdvis > 20` | 20,190 | 1.0% | 0.87 | 1.02 |
| `randhie`, `mdvis > 0` | 20,190 | 69% | 1.00 | 1.00 |
| `fair`, `affairs > 0` | 6,366 | 32% | 0.87 | 0.94 |
| The same | 2,000 | 32% | 0.84 | 0.88 |
| The same | 500 | 32% | 0.77 | 0.70 |
| Breast cancer, four features | 569 | 63% | 0.71 | 0.78 |

With 500 patients the runs range from 0.54 to 1.27. With 2,000, the excess loss rose from 0.0013 to 0.0021.

## The MLP

An `mlp` at 0.5% had 1.29 times the pooled logistic loss, in one run, and a lower `tau` alone changed nothing. A NumPy copy then gave these losses on new patients, over those of the true risks, as means of five seeds.

| Settings | 20,000 at 0.5% | 20,000 at 1%, nonlinear | 20,000 at 5% | 2,000 at 5% | 2,000 at 25%, nonlinear | 500 at 25% |
| --- | --- | --- | --- | --- | --- | --- |
| The prevalence alone | 1.12 | 1.53 | 1.17 | 1.18 | 1.31 | 1.21 |
| Earlier defaults | 1.43 | 2.05 | 1.10 | 1.14 | 1.10 | 1.12 |
| Output weights of 0 | 1.45 | 2.09 | 1.09 | 1.12 | 1.12 | 1.10 |
| Damped reversals, `tau` 2, twice the rate | 1.12 | 1.22 | 1.02 | 1.10 | 1.09 | 1.12 |
| That, with initial weights times 0.3 | 1.09 | 1.29 | 1.02 | 1.06 | 1.08 | 1.05 |
| That, with all hidden biases at 1 | 1.05 | 1.38 | 1.02 | 1.03 | 1.15 | 1.04 |
| Hidden weights times 0.2, a quarter of the biases at 1, twice the rate | 1.06 | 1.31 | 1.01 | 1.05 | 1.09 | 1.04 |
| The same, 1.4 times the rate | 1.05 | 1.36 | 1.01 | 1.04 | 1.13 | 1.04 |

The default lies between the last two rows, at 1.6 times the rate. A unit with a bias of 1 starts linear, and carries the intercept. With the product's code, the loss at 0.5% is 1.045 times the pooled logistic one, in one run.
`logistic` remains the better model for 100 events.

## Not changed

`ecg_beats` keeps its optimizer.
On MIT-BIH, the demo ended with an F1 of 0.83 and 0.89 for class V, against 0.89 in one run of 1716145b.
