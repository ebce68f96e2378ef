# Coefficients, survival and eligibility against outside references

The tester is a model, and used the unchanged program of `85f26b99`. "Cluster" means `fedfence up` with `fleet` or `device run`, as separate processes. All else is `study simulate`.
The references are statsmodels 0.15.0, lifelines 0.30.3, and the parameters that generated the data. Other work loaded the machine, with load averages of up to 141.

[After the fixes](#after-the-fixes) has the new results.

## Failures

| Case | Result | Control |
| --- | --- | --- |
| A private fit of a column that fills little of its range, without standardization: creatinine of 1.05 ± 0.3 in [0, 15] | Cluster, 3,000 patients: converged, with an odds ratio of 1.22 (0.98 to 1.51), where statsmodels has 3.83. Simulated coverage is 0 of 40, and 0 of 19 with 150 patients and all defaults. | With the automatic standardization, 39 of 40 |
| `study resume` with a model that the app refuses, and 44 devices of the researcher's that hold the `app_too_old` count one response below its listing | Cluster: the warning appeared for 9 of 28 eligible patients and 0 of 28 ineligible ones, so it proves eligibility. Only an eligible device gets a turn, changes its status, and draws a new response. | With a built-in model, 0 of 28 |
| No privacy, and more contributors than complete records, although 100 devices have 4 each | Cluster: not clustered, so the standard errors are half the right ones, in 3 of 3 | Without the other devices, clustered |
| No privacy, with a dropout of 5%, or a cohort of half the patients | Cluster: not converged after 12 rounds, in 6 of 6. Simulated at a dropout of 1%, 6 of 10. | With all patients, 4 rounds |
| A private linear fit of a lognormal cost that a treatment doubles | 1.34 ± 0.08 for 1.65, and a coverage of 0 of 100, with 20,000 patients. Cluster, 10,000 patients: 1.46 and 1.48, of which one interval covers. | Normal errors: 1.65 and 1.59 |
| Separation | Lead 2 below | |
| The default model for an outcome of 0.5% | [Below](#the-default-model) | |

## Leads from other projects

All are without privacy, unless stated.

| Lead | Result |
| --- | --- |
| 1. A predictor's unit | Held. With `sample_data`, factors of 10⁻²⁰ to 10¹⁵ and offsets up to 10⁷ match statsmodels within 0.004 standard errors. The cluster had 10⁻⁸ and 3 × 10⁷. An offset of 1.7 × 10⁹ deviations, or values of 10⁻⁸ in a range of ±3, give a dash, and the other coefficients are then not adjusted for that column. Values of 0.01 or less in a range of 4 did not converge in 12 rounds, and the result said so. |
| 2. Separation | **Failed.** On the cluster, four separated rows "converged" to an odds ratio of 4.5 × 10⁵, with a finite interval and p = 0.56. So did a category without events, in 3 of 3. 200 separated rows did not converge in 30 rounds. Nothing names the separation. |
| 3. Negative degrees of freedom | Held. A linear fit of four coefficients to four rows gives dashes. Fractional exposures, and 160 private studies of 60 or 120 patients, gave intervals or dashes, and no error. |
| 4. The median's limits | Does not apply: no median is reported. The band of 10 patients equals that of lifelines. |
| 5. Patients at risk | Held on the cluster: 27 of 27 in the first interval, and events at time 0 count. |
| 6. A curve that reaches 0 | Held on the cluster: exactly 0, also in later empty intervals. After a last censoring, the curve has dashes. |
| The noisy count pauses a healthy cohort of 60 | Held. On the cluster, 20 of 20 private studies reached version 34 without a pause, half of them with a dropout of 10%. |

## Without privacy

On the cluster:

- Eight Kaplan-Meier curves of 5 to 300 patients, and their intervals, equal those of lifelines within 10⁻¹⁵.
- Logistic, linear and clustered fits of 30 to 600 rows have the estimates of statsmodels within 0.0001 standard errors, and its standard errors within 0.4%. So do two hazard fits, against a complementary log-log model of person-period rows.
- Collinear columns get dashes, and the intercept is right.

Two simulated fits had standard errors that were 1.1% and 1.8% too small, because those are computed before the last step.

## Coverage with privacy

Each setting has 100 seeds, new data for each, and the default budget. The share is of the printed intervals of converged fits.

| Setting | Patients | Coverage |
| --- | --- | --- |
| Logistic, five predictors, outcomes of 0.5%, 5% and 25% | 20,000 | 94.7%, 94.4%, 94.8% |
| Logistic; with the start from an MLP; with four equal records per patient | 2,000 | 95.6%, 95.4%, 95.8% |
| Logistic; linear. Over a third are dashes. | 300 | 100%, 100% |
| Correlations of 0.8; lognormal predictors; categories of 2% and 10% | 3,000 | 95.1%, 95.2%, 97.5%, 95.0% |
| Lognormal predictors; a category of 2% | 20,000 | 97.2%, 97.5% |
| No standardization, and ranges five times too wide; values near one end of the range | 3,000 | 100%, **20.8%** |
| Linear, with normal, small and lognormal errors | 3,000 | 95.8%, 94.8%, 93.8% |
| The treatment's effect on a lognormal cost | 3,000; 20,000 | **89%**, **0%** |
| Hazard ratios; with censoring within intervals; with rare events | 3,000 | 94.7%, 95.6%, 96.1% |
| Hazard ratios, with censoring within intervals | 20,000 | 94.8% |
| Curves of two groups | 300; 3,000 | 98.0%, 95.8% |
| Curves with rare events; with censoring within intervals | 3,000 | 98.8%, 95.5% |
| Curves with censoring within intervals. The worst point has 88%. | 20,000 | 93.2% |

## The default model

20,000 patients have five standard normal features with the coefficients 0.9, 0.6, 0.4, 0.3 and 0. The slope is that through the origin, from the coefficients of statsmodels to those of the default private model.
The target is 0.85 to 1.15 in at least 18 of 20 seeds.

| Outcome | Within the target, in sets of 20 seeds | Mean and deviation |
| --- | --- | --- |
| 0.5% | **17**, 18, **16**, 18, **15** | 0.954, 0.078 |
| 0.5%, with `sample_data` instead of `ranges` | 18, 18, **16** | 0.967, 0.080 |
| 0.5%, with 34 versions instead of 27 | **17**, 19, 20 | 0.963, 0.075 |
| 5% | 20 in all five | 1.001, 0.019 |
| 25% | 20 in all five | 0.998, 0.012 |

For person-period rows, this is the mean predicted risk divided by the observed one, as a mean of 20 seeds:

| Rows | Private, 3,000 patients | Private, 500 | No privacy, 1,000 patients, 34 versions |
| --- | --- | --- | --- |
| Up to 10 periods | 1.01 | 1.01 | 1.13 |
| Up to 24 periods | 1.01 | 1.02 | 1.22 |
| Ill patients have six times more rows | 0.87 | 0.85 | 0.94 |

Without privacy, the excess is incomplete training: after 300 versions, single runs of 600 patients had 1.02 and 1.03.

## Eligibility

Besides the failure above, on the cluster with a criterion and a `min_contributors` of 20:

- 12 studies for each count ran 264 rounds. With 20 or 21 eligible patients none published, and with 40, 259 did.
- Twelve studies differed only in one patient's eligibility, and all their rounds aborted. They ran training, `evaluate --by`, or a refused model. `study show --json` differed only in names, IDs, times and positions, and the positions advanced equally.

Not tested: statistical attacks on abort times or published subgroups, queries of your own model, and the Python and phone libraries.

## After the fixes

The model that wrote the second round of fixes measured these, so they are no independent test.

| Failure or lead | Result on the cluster, with the tester's scripts and controls |
| --- | --- |
| [A wide range](../bugs/wide-range-narrows-private-interval.md) | A dash and a note. Both controls cover the truth. |
| [Clustering](../bugs/incomplete-devices-hide-clustering.md) | Clustered in 3 of 3, with the control's standard errors |
| [Changing contributors](../bugs/fit-never-converges-with-dropout.md) | Converged in 6 of 6 |
| [A skewed outcome](../bugs/skewed-outcome-biases-linear-fit.md) | 1.62 and 1.55, with a standard error of 0.29, where statsmodels has 1.64 and 1.63 |
| Lead 2, [separation](../bugs/separated-fit-converges.md) | A dash in 3 of 3 |
| [The default model at 0.5%](../bugs/rare-outcome-slope-too-small.md) | Open: 90 of 100 simulated studies are within the target. |

Leads 1 and 3 to 6 were not run again.

Each setting below has 100 seeds of `study simulate` that did not guide a fix. A cell has the covering and the printed intervals of converged fits.
"First fix" is `c430af69`, which only withheld a narrow column or widened it by a fixed amount. The half step for changing contributors came later, and does not apply with privacy.

| Setting | Patients | First fix | Now |
| --- | --- | --- | --- |
| Age, and creatinine in [0, 15] | 3,000; 150 | 91 of 97; 1 of 6 | 96 of 96; **1 of 2** |
| Those correlated by 0.6, in [0, 10] | 4,000 | 21 of 97 | 95 of 95 |
| The same in [0, 6], with all defaults | 400 | 100 of 102 | 101 of 102 |
| Three narrow columns. Only 4 fits converged. | 6,000 | 7 of 8 | 6 of 6 |
| A centered column in five times its range | 5,000 | 183 of 183 | 178 of 178 |
| Linear, a standard normal column in [-4, 15] | 4,000 | 40 of 63 | 85 of 85 |
| Hazards, one in [-4, 10]. Only 7 fits converged. | 5,000 | 9 of 14 | **7 of 14** |
| A gamma-distributed length of stay | 8,000 | 6 of 100 | 98 of 100 |
| The treatment's effect on a lognormal cost, in 40 seeds | 20,000 | 1 of 40 | 38 of 40 |
| A category with a log odds ratio of -3.5 | 8,000 | 94 of 99 | 23 of 26 |
| One with -5 | 5,000 | 61 of 96 | **1 of 3** |

The bold cells are selected by noise: it lets a few fits pass a test that most fail, and the same noise moves their estimates. At most 3.5% of all coefficients then had a wrong interval.
With `--rounds 4`, all of 60 such hazard fits converged, and covered 112 of 120.

The settings that had held, on those new seeds:

| Setting | Patients | Coverage |
| --- | --- | --- |
| Logistic; with the start from an MLP; with four equal records | 2,000 | 96.0%, 96.0%, 96.0% |
| Logistic; linear. Most are dashes. | 300 | 100%, 100% |
| Correlations of 0.8; lognormal predictors; categories of 2% and 10% | 3,000 | 96.5%, 96.5%, 99.0%, 98.0% |
| No standardization, and ranges five times too wide; values near one end | 3,000 | 100% of the fifth that is printed; only dashes |
| Linear, with normal, small and lognormal errors | 3,000 | 95.4%, 97.0%, 96.2% |
| Hazard ratios; with censoring within intervals; with rare events | 3,000 | 94.3%, 96.1%, 96.3% |

`TestIntervalsCoverTheTruth` has 94.7 to 97.7% for coefficients. Its mean margin for common hazards of 2,000 patients is 0.38, where it was 0.30.
