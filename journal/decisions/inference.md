# Confidence intervals, curves and subgroups

## Problem

A study gave a model and its scores, but nothing that a paper reports. With 20,000 patients and an outcome of 0.5%, `study evaluate` printed no AUC, and the budget left no second query.
At the default budget each value of a round has noise of 8.1 patients, and such a study has 100 events.

## Shape

Each figure is a new kind of query, so the ledger and the aggregators did not change. A regression's definition has its columns, centers and start, so a device needs only its records, and Go, phones and Python share test vectors.
The alternative, to differentiate the study's model on the device, would have served only linear built-in models.

A version's metadata holds its query's result. So a query that follows it can continue from there: the next Newton step, or a further round of ranks. No other state exists.
A pooled AUC therefore rests on counts that the researcher's command copied into the definition. The earlier versions let a reader check them, and a report checks only that they [scored the same parameters](../bugs/pooled-auc-mixes-models.md).

## Coefficients

| Question | Chosen | Rejected, by argument |
| --- | --- | --- |
| Bounding a record | A weight from the largest norm that any outcome could give | Clipping discounts only the events, as in [training](rare-outcomes.md). |
| Dividing the norm | Gains from synthetic records, centered on those that carry the information | Fixed shares: at 0.5%, a record's information is a hundredth of its bound, and noise would hide it. |
| Sampling variance | The information times one sum, the mean weight | The scores' outer product has noise of about 150 for entries of 100. It is sent only without privacy, for clustering. |
| Link of a hazard | Complementary log-log | The built-in logit gives ratios of odds. A Poisson model needs exact times. |
| Start | The regression that best imitates the model on synthetic records | Copying weights fails for an MLP, another link or fewer columns. |

The variance is `A⁻¹ (κA + (σ²_score + σ²_information |step|²) I) A⁻¹`. The step there excludes its own noise. Eigenvalues of `A` are raised to its noise, and a coefficient that lies mostly in those directions is withheld. The others' variance includes [the start's error](../bugs/correlated-columns-keep-their-start.md) there.

At first such directions kept their start, and a tenth of a coefficient in them withheld it. The query alone passed with that, but 1,000 whole studies of common hazards had a coverage of 83.8%.
Each interval's intercept has little information, and noise mixed it into the slopes: 16% of those were withheld, and the others had twice their true standard error. Raising the eigenvalues gave 99% in 100 studies, before the step's noise was excluded.

The first rule of convergence allowed an error of the second order of a quarter of a standard error, with a constant of 0.7. It flagged 48% of the fits of 2,000 patients whose slopes had a coverage of 95.7%, because that error is mostly in the intercept.
The limit is now a half, with the constant 0.5 of the Taylor series.

Coverage of the true values, with five predictors. Each seed draws new patients. A withheld interval counts as a miss.

| Study | The query alone, 1,000 seeds: ratios, survival | Mean margin of a log ratio | The whole default study: seeds, ratios, survival |
| --- | --- | --- | --- |
| Odds, 25% of 2,000 | 95.6% | 0.21 | 1,000: 95.9% (earlier rule) |
| Odds, 25% of 20,000 | 94.8% (earlier rule) | 0.043 | |
| Odds, 0.5% of 20,000 | 95.2% (earlier rule) | 0.72 | 150: 95.5% (earlier rule) |
| Hazards, 25% of 2,000 | 96.5%, 95.0% | 0.26 | 1,000: 96.7%, 94.5% |
| Hazards, 0.5% of 20,000 | 95.3% (earlier rule), 95.2% | 0.76 | 150: 93.5% (earlier rule), 95.0% |
| Hazards of 2,000, without privacy | 95.1%, 94.4% | 0.094 | |

Figures marked "earlier rule" precede the raised eigenvalues. The query alone starts at the truth with an error of 0.08 in each coefficient. With 600 to 1,000 patients, a quarter to most of the coefficients are withheld, and the rest have a coverage of about 97% or more.
A linear slope with skewed errors had 96.8% in 400 seeds.

For a rare outcome the interval is about 3.5 times that of the pooled data, and the trained model's own coefficients are closer to the truth than the query's. Pooling rounds, as for the AUC, would narrow it, and is not built.

Without privacy, against statsmodels 0.15 and lifelines 0.30, on data sets that they ship:

| Data | Model | Rounds | Largest difference of a value, of a bound, in standard errors |
| --- | --- | --- | --- |
| `fair` | `Logit` | 3 | 0.00002, 0.0008 |
| `randhie`, `mdvis > 20` | `Logit` | 6 | 0.00008, 0.004 |
| `randhie` | `OLS` | 1 | Below 10⁻¹¹ |
| `rossi`, four intervals | `GLM` with `CLogLog` | 4 | 0.0002, 0.002. From Cox's model: 0.13 |
| `rossi`, 52 weeks | `KaplanMeierFitter` | 1 | Below 10⁻¹⁴, in survival |

Those runs preceded the higher learning rate below, so their starts were far.

## The AUC of a rare outcome

One round cannot give a margin of 0.1. Even if each of 100 events sent only its exact rank, at the best angle within the norm, the margin at an AUC of 0.8 would be 0.13. So rounds must pool.
By arithmetic, four rounds of a histogram give about 0.115, because more bins add noise and fewer add ties. Events therefore send two values, the sums of `r` and of `1 - r`, and only the others send a fine histogram.
That histogram bounds the error of the assumed ranks, which the margin includes, and gives the next round its edges. For a common outcome two histograms are better, so the command predicts both margins.

In whole default studies, four rounds gave a median margin of 0.081 at 0.5%. It was at most 0.1 in 137 of 150 studies, at worst 0.115, and covered the exact AUC in 98%.
When the true log odds had a deviation of 1.8 or 0.6 instead of the assumed 1.2, the median margin was 0.10, and covered in 97 and 98 of 100 runs.

## The reserve

| Option | |
| --- | --- |
| A higher charge for a query | Changes the terms, the ledger and every device's accounting. Not built. |
| 42 contributions | Adds 10% of noise to every round, also of studies that need no queries. Not built. |
| **27 versions instead of 34** | At 0.5%, the median slope from the pooled coefficients fell from 0.98 to 0.94, and 19 of 20 seeds stay within 15%. The MLP's loss ratio went from 1.045 to 1.047. |

Small cohorts, `ecg_beats` and models with their own code keep 34. 
The default version limit also leaves the compensation of those queries, by the same rule: at most a quarter of the full rounds that the budget pays. Before, a budget of 24 rounds trained 23 versions and left one query. Now it trains 18.
A higher default budget was rejected, because the default is what a reviewer approves without naming it. The optimizer keeps the schedule of all 27 versions, which an amendment of the budget completes.
A round can pay less than the full amount, so the limit can stop a study that still has money.

## The learning rate without privacy

Loss over that of the pooled fit after 34 versions, with 500 devices of 4 rows, in one run each. Correlated features have a correlation of 0.8.

| Linear regression, RMSE | 5 features | 5, correlated | 40 | 40, correlated |
| --- | --- | --- | --- | --- |
| Rate 0.01, the earlier default | 1.56 | 1.38 | 1.56 | 1.47 |
| 0.03 | 1.17 | 1.27 | 1.17 | 1.37 |
| 0.1 | 1.00 | 1.11 | 1.00 | 4.6 |
| 0.3 | 1.00 | 1.01 | 1.00 | 5.2 |
| FedAdam with damped reversals, the best of four settings | 1.00 | 1.00 | 1.00 | 1.49 |

No fixed rate suits all, so the default is 1.5 over the number of inputs and the intercept, at most 0.3, which is stable at any correlation. A classifier gets twice that: at 0.1 its loss was 1.13 times the pooled one.
FedAdam's other three settings reached 2.4 to 4.1 in the last column, and it has no decay without a version limit. With 40 features, 34 versions remain too few at the stable rate, and such a study has no version limit.

## Time

Seconds that a query adds to `study simulate`, for its plan, its forecast and all devices. One run each, on a loaded machine.

| Patients, predictors | `coefficients` | `survival --by` | `evaluate --by` | `evaluate --only auc` |
| --- | --- | --- | --- | --- |
| 500, 6 | 0.02 | Below 0.01 | 0.07 | 0.07 |
| 20,000, 6 | 0.24 | 0.11 | 0.36 | 0.28 |
| 2,000, 171 | 1.2 | | 0.27 | 0.15 |

The last row's evaluations first took 8.6 and 4.2 s, because each device's evaluator read a whole field for each column.
On a cluster of 1716145b with rounds of 2 s, four rounds of coefficients took 8.3 s. That release's devices declined the query, and its round was aborted at no cost.

## Independent test

A model that wrote none of this tested it. It found [pooled ranks of different models](../bugs/pooled-auc-mixes-models.md), and intervals too narrow for [correlated columns](../bugs/correlated-columns-keep-their-start.md) and [correlated records](../bugs/record-limit-narrows-intervals.md). These held:

- A category of 2% among 3,000 patients, also as the reference: a coverage of 97 to 98% in 60 studies each, where shown.
- The query alone in 1,000 seeds: 95.6% for common odds, 97.2% for common hazards, and 95.2% for both rare cases. The rare ones ran with the two earlier attempts at the fix for correlated columns, with equal results.
- An unsigned column in `--by` or `--time`, and a misspelled category, are refused before a round. Groups of few patients show dashes, and a study with criteria shows estimated counts.
- At 0.5%, 19 of 20 slopes are within 15% of the pooled fit with 27 versions.

In 20 default studies of 20,000 patients at 0.5%, the AUC's margin was at most 0.1 in none after one round of `--only auc`, in 13 after three, in 18 after four, and in all after five. A plain `study evaluate` printed no AUC in 9.
That led to [the default below](#the-default-evaluation-of-a-rare-outcome).

## The default evaluation of a rare outcome

If the model predicts an outcome of at most 5%, and a whole evaluation would give an AUC with a margin above 0.1, `study evaluate` ranks instead. It stops at a margin of 0.1, after six rounds, or when either budget ends.
It does not start if even those rounds predict a margin above 0.2.

| Option | |
| --- | --- |
| Always five rounds | Enough in all of 20 studies, but two more than most need. |
| A whole evaluation first | Costs a further contribution, and its prevalence was 0.0062 ± 0.0062. Not built. |
| **Stop at the margin** | In 200 default studies of 20,000 patients at 0.5%, all reached 0.1: 41 after two rounds, 96 after three, 48 after four, 14 after five and 1 after six. The margin covered the exact AUC in 96.5%. |

Those studies first ran `coefficients`, whose coverage was 95.0%. On a local cluster, 4,000 devices at 2.5% took four rounds for ± 0.096, where ± 0.097 was predicted.

## Collinear columns and repeated rows

A fixed error of 0.8 for the start failed for [strong effects](../bugs/strong-collinear-effect-narrows-intervals.md). Coverage of the shown intervals of a total and its five parts, from the query alone with 3,000 patients, in 50 data sets with 10 draws of the noise each:

| Correlation, slope of the total | 0.8 | **The slopes' norm, at least 0.8** | 1.4 times that norm | 0.8, withheld if it doubles the variance |
| --- | --- | --- | --- | --- |
| 0.995, 0.3 | 99.9% | 99.9% | 99.9% | 92% of the 1% shown |
| 0.995, 1 | 96.9% | 99.7% | 99.7% | 58% of the 1% shown |
| 0.995, 1.6 | 72.6% | 99.3% | 99.4% | 0% of the 1% shown |
| 0.995, 2.5 | 20.3% | 98.9% | 99.4% | 5% of the 1% shown |
| 0.96, 1.6 | 92.5% | 95.0% | 95.0% | 48% of the 10% shown |
| 0.89, 1.6 | 93.1% | 93.1% | 93.1% | 92% of the 88% shown |
| Common hazards of 2,000, with their mean margin | 97.1%, 0.28 | 97.5%, 0.30 | 98.0%, 0.33 | 97.0%, 0.28 |

Withholding was the first guess, and is the worst: it keeps just the rounds in which noise feigned information.
Where noise hides a direction, the coverage depends on how far the start is from the truth, which no sum shows. So it cannot be at most 98% for weak effects and at least 93% for strong ones.
In 200 whole studies each, of a pair and of four parts whose total has no effect, every shown interval covered the truth, and 68% and 95% were shown.
The lowest remaining figure is 90.4%, for two columns with a correlation of 0.89 and an odds ratio of 12 per standard deviation.

The 91 and 92.5% of repeated rows came from 40 and 60 studies, and did not recur on other data. With four equal rows for each of 3,000 patients, 250 whole studies had 96.6%, both by default and with `--max-records 4`. That code was not changed.
