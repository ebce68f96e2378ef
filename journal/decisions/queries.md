# Statistics and evaluation as rounds

## Problem

A researcher could not count eligible patients, needed real rows for `sample_data`, and could score a model only on data of her own.

## Design

A query is a kind, an opaque definition and a vector length. Its round reuses the two encodings of updates: six digits per value without
privacy, and a vector within the clip norm with it. Aggregators, the fence, charges and pay therefore needed no second path.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| Where is the result? | In the metadata of the version's file. | In `Publish`: a rejected entry would keep a sum with a revoked patient in the Raft log. In a file of its own: the head would no longer be the parent of the next round. |
| How does a device that ignores the kind fail? | The kind is in the signature's tag. The first Python client forgot it, and every upload was refused. | By payload length, which can coincide. |
| How do statistics reach training? | A persistent result stays in the metadata. | A command that replaces the model: a second way to extend the chain. |
| Does a paused study answer? | Yes. Feasibility precedes training, and evaluation follows the version limit. | |
| Which rows are held out? | In `fleet` by line number, with the golden ratio. On a device by a hash of the values and the patient, because a new export moves lines. | By a hash of the values alone: with few distinct rows, whole patterns and their labels would be held out. |

Two choices lower the noise, by arithmetic. The second moment is sent as `2z² - 1`, which halves the error of a variance at the same
norm. A column counts its missing values and not its present ones, so a numeric column has a squared norm of 2 and not 3.

## Results

47 PyTorch devices on a synthetic table with the columns of the heart disease data, and 869 eligible rows, without privacy:

| | Federated | pandas and PyTorch, pooled |
| --- | --- | --- |
| Mean and deviation of `chol` | 239.86804, 54.94215 | 239.86804, 54.94215 |
| Held-out rows, loss, accuracy | 173, 0.5247, 0.7514 | 173, 0.5247, 0.7514 |

At ε = 4, 869 patients and nine columns gave a mean age of 55.8 ± 2.4 (pooled: 54.5), but a deviation of `chol` of 0 ± 70. A scale is
therefore at least the root of its variance's standard error. A column with too few records first had no keys in `config`, which would have stopped `fit`. It now gets those of its range.

Over 250 noise seeds, the margins of 24 figures covered the pooled value in 92 to 98% of the rounds, and 95% on average.

A private logistic model on 700 of those rows, offline at the default budget. Each figure is the mean of 20 runs, on the other 220 rows:

| Means and scales from | Accuracy | Loss |
| --- | --- | --- |
| The real rows, without a clipping indicator | 0.732 | 0.70 |
| The real rows | 0.733 | 0.70 |
| Plausible ranges, such as 100 to 500 for `chol` | 0.745 | 0.74 |
| Those, and `--standardize` | 0.728 | 0.68 |
| Wide ranges, such as 0 to 1,500 | 0.643 | 0.92 |
| Those, and `--standardize` | 0.705 | 0.67 |

The indicator costs nothing measurable. `--standardize` recovers most of what wide ranges lose. With good ranges it lowers the loss, and not the errors.

## Time

A command waits for one round, after any that is open. One run each against `fedfence up`, on a shared Linux machine:

| Study | Round | `study statistics` | `study evaluate` | `study results` | `fleet --subject` reads the table |
| --- | --- | --- | --- | --- | --- |
| 869 devices, 920 rows, on 4 cores | 10 s | 10.3 s | 10.2 s | 0.04 s | 0.07 s |
| 10,000 devices, 1,000,000 rows, on 4 cores | 45 s | 45.1 s | 45.1 s | 0.03 s | 7.7 s |
| One Python device, a model of 60 MB | 10 s | 14.9 s | 13.0 s | 1.3 s | |
