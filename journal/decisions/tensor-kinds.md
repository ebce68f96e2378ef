# Small updates, statistics and data types

## Problem

Each of these was reproduced with the arithmetic of the first release:

| Input | Expected | Got |
| --- | --- | --- |
| 10⁻⁵ added to each of a million parameters, at `clip_norm: 1` | 10⁻⁵ | 0 |
| A `running_var` of 0.02 that devices report as 0.01, under FedAdam | 0.01 | -0.030 |
| A `running_var` that grows from 1 to 5 × 10⁹, beside a weight that changes by 0.5 | 5 × 10⁹ and 0.5 | 2 and 0 |
| An F16 tensor | A study | An error |

## Small updates

| Option | Error in the first case |
| --- | --- |
| The nearest step of `clip_norm / 32767` | 100%, in every round |
| Random rounding alone | No bias, but a deviation of 83% with three devices, by calculation |
| A float scale per update | Sums would not be integers, so an exclusion would leave a residue |
| **Random rounding, and a power-of-two scale per update** | Below 0.01% in every parameter |

The aggregator shifts each update to the study's finest step, which is only a larger multiplier for the same vector kernel. That step is as fine as
an int32 multiplier and four cohorts in an int64 allow. Existing studies keep their step, so that old and new coordinators compute the same
version. They gain only the random rounding.

## Statistics

| Option | Verdict |
| --- | --- |
| A second norm bound | No default fits: a variance may need to change by 0.01 or by 10¹⁰. |
| A scale exponent per tensor | The first layer's variances differ as much within one tensor. |
| Changes relative to the parent, with a bound | Used in private studies, which need a bound. Growing by a quarter per round, a variance needs 41 rounds from 1 to 10⁴. |
| **Six int16 digits per value, without a bound** | Used without privacy. It equals plain FedAvg from the first round, and aggregators still only add integers. |

The price was that one device could corrupt the statistics of a study without privacy, until [outliers were left out](clipping.md#one-devices-statistics).

## Data types

| Option | Verdict |
| --- | --- |
| Keep every type | In BF16, 1 + 0.001 is 1, so training would stop silently. |
| Convert everything to F32 | It changes F64 values, and integers above 2²⁴. |
| **Widen only the 16-bit floats** | Every value is kept exactly, and NumPy reads every tensor. |

A PyTorch model with F16, BF16, F32, F64, I64 and BOOL tensors went through `study create`, a FedAdam round and `model get`, and `load_state_dict` accepted the result.

## Both builds with PyTorch devices

The same script ran against a cluster of each build, with that build's Python library.

| Case | Expected | `116244a` | `4f95e18` |
| --- | --- | --- | --- |
| Accuracy with batch normalization on 13 unstandardized synthetic features, five devices, 15 rounds | 91.85%, as plain FedAvg | 48.6% | 91.85% |
| A delta of 0.6, and two devices without examples | 0.6 | 0.3 | 0.6 |
| A weight of 0.5 beside a counter of 500, as PyTorch tensors | 0.5 | 0.001 | 0.5 |
| Days of a grant, with a clock that is a year ahead | 30 | 395 | 30 |
| A grant and a revocation at a round trip of 3 s | Receipts | Timeout | Receipts |
