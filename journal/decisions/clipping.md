# The clipped share, and the bound on one weight

## Problem

A researcher could not see whether `clip_norm` fits. With `max_weight: 65535`, one device outweighed a whole cohort.

## The share

Without privacy, aggregators already compute each update's norm, so they count. That needs no change on devices. An exact count in a private
study would bypass the noise, so there it is a coordinate of magnitude `b`, in clip norms. By arithmetic, at the default budget:

| `b` | Norm left for the model | 95% margin with 1,000 contributors |
| --- | --- | --- |
| 0.1 | 99.5% | 8 points |
| **0.25** | 96.8% | 3 |
| 0.5 | 86.6% | 1.6 |

The values ±`b` have half the margin of 0 and `b`. In return an update of zeros counts as half clipped, which does not bias a target of 0.5.

The adaptation rate is 0.5, since a budget allows few rounds: at 0.2, a tenfold change would take 23 of the 35. With 696 devices
and a `clip_norm` about 20 times too low, the share stayed at 100% for 12 rounds, and was then 70, 39, 50, 47 and 46%.

## One device's weight

| Option | |
| --- | --- |
| Divide by a larger total | The honest updates shrink too, so one device could stall training. |
| Exclude the heavy update | A patient with many records would never contribute, nor be paid. |
| A cap from the previous round | The first round has none, and ordinary rounds would differ from FedAvg. |
| **A cap from the round's own weights** | Aggregators report their counts by weight, and subtract the excess exactly. It costs one more collection, only in a round that needs a cap. |

The first version kept a cap once it was lowered. A revoked patient's weight then still shaped the version, against P6. The cap is now a function
of the manifest, and a power of two, so that few revocations change it. In the acceptance test, 65,535 beside seven weights of 2 becomes 8: a share of 36% and not 99.98%.

## One device's statistics

Without privacy, running means and variances are not clipped, so the cap bounded a device's share of them but not its value. It needs no
malice: of 24 PyTorch devices with batch normalization, one had a birth date, 19700101, as one row's age.

| Option | |
| --- | --- |
| A fixed bound, or one relative to the parent | It must allow a first round from 1 to 10¹⁰, and then bounds nothing, or else every study differs from FedAvg. Not built. |
| Clamp to a bound from the round's updates | A version would no longer be the aggregate of the signed payloads, and every checker would need the rule. Not built. |
| **Leave out an update that is both unusual and influential** | Aggregators report one magnitude per update with their bitmaps, so with several aggregators it costs no further collection. Devices and checkers do not change. |

Unusual alone would drop the patient with a rare value from a large cohort, where the update does no harm. Influential alone would drop everyone in a
first round. The limits, 64 medians and a quarter of the scale, were chosen by reasoning, and not tuned.

| One run, devices with 8 to 392 unstandardized rows | Excluded per round | Running variance of age (81 in the data) | Accuracy |
| --- | --- | --- | --- |
| 8 rounds with the rule | 1 | 84 | 0.98 |
| 2 more with `max_weight_share: 1` | | 1.2 × 10¹⁰ | 0.62 |

While all updates are large, as in a first round, so is the bound. A query without privacy has none: it promises the pooled value, and a
device may truly hold a thousand times the median number of records.
