# An evaluation that shows a bad model

## Problem

`study evaluate` printed a loss of 0.47 where the true one was 0.62, because it clamped each loss and did not say so. Accuracy and the confusion matrix had independent noise, and could contradict each other.
Without privacy, the values 20 to 30 in the range 0 to 10⁹ had a deviation of 18.25 with a margin of 0.

## Classifiers

For two classes, devices send one histogram of the predicted probability for each actual class. It is projected onto the counts that are not negative and add up to the record count. The
confusion matrix, accuracy, AUC and calibration all follow from it. In 200 noisy rounds of 1,200 patients, each margin covered the pooled value in at least 91%, for two and for three classes.
Stored results that have accuracy as a metric of its own are shown as they were.

All figures share one clip norm. These margins are by arithmetic, for 400 patients and four bins:

| Vector | Count of a cell | Loss, as a share of its range |
| --- | --- | --- |
| The histogram alone, with the loss from its bins | 16 | About 0.08, and biased |
| Every value with the weight 1 | 36 | 0.055 |
| **Half of the squared norm for the histogram** | 22 | 0.07 |

With `r` patients per standard deviation of the noise, the loss is clamped at `ln r`, and there are `(r / 2)^0.4` bins. Both keep the bias well below the margin.
The price of the new figures and the wider range is a margin of the loss of 0.27 for 400 patients, where it was about 0.13.
The edges are quantiles of the model's predictions for normal inputs, because equal widths would put nearly all records of a rare outcome in one bin.

## Wide ranges

That variance is 4 × 10⁻¹⁷ of the squared half range, so float64 has lost it before any encoding.

| Option | |
| --- | --- |
| More digits, or an origin at 0 | Fails again for values near 10⁹. Not built. |
| A second round with a narrower range | Costs a round and its pay. Not built. |
| **Exact integer sums, in limbs of 24 bits** | 18 more values for a column, and no change on the servers. |

Only a range wider than 2,000 uses them, so devices that know only `statistics/1` answer all other queries. There, and in stored results, the margin bounds the rounding.
