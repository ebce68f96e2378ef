# No budget is spent on nothing

## Problem

A private study gets zeros after any failure, so that a model cannot choose who is absent. Locked phones thus spent all of ε = 4 on zeros, and their study looked healthy.

## On the device

A failure may cause absence if the model cannot cause it. `ReadColumns`, `ReadField` and `CheckStudy` never receive the model, so their errors end the turn without an upload.
The error has a private type: a `Trainer` that returns `ErrNotReady` still uploads zeros. So does a read that is merely slow, because its time depends on the records.

Reading before every check-in would cost a read for each standby appointment. So a device reads once per session, and again after a failure. An always-on device that loses access makes one more check-in.

A phone learns only from an assignment that a model is not built in. It stores that, so it checks in once for a study whose code it lacks.

Never storing a negative eligibility would be simpler, but the round in which a patient joins would then show when their records changed. Only a read without any record is now undecided.

## Repeated failures

A device answers every failure with zeros, however many precede it. Noise hides a missing upload in a version and in its count, but not in whether the round publishes, and an aborted round costs the researcher nothing.

| Option | Result |
| --- | --- |
| Upload nothing from the third failure in a row, if counts are withheld | Built. A query or an overflow can be aimed at chosen records. |
| The same, except after a query or a NaN | Built, and undone. An overflow also ends as an exception or a timeout, and [a tester read a value](../bugs/overflow-exception-discloses-value.md). |
| The same, only with a [secret threshold](secret-threshold.md) | Rejected. The researcher chooses the criteria and the minimum, and a small minimum has almost no noise. See below. |
| Train on public sample data first, and upload nothing if that fails | Not tried. It does not depend on the records, but the library has no data that an app's own code is known to accept. |
| **Always upload zeros** | The outcome of a round does not depend on the result of training. [Failing code spends the budget](../bugs/failing-training-spends-budget.md). |

These are the shares of 10,000 rounds of one seed whose `DrawThreshold` a count reaches:

| `min_contributors` | Without the patient | With the patient |
| --- | --- | --- |
| 1 | 0% of rounds, with no contributor | 100% |
| 2 | 0%, with 2 contributors | 73% |
| 3 | 0.06%, with 4 | 62% |
| 5 | 0.3%, with 7 | 58% |

At the default of 20, 35 versions give a guess that is right in 99.6% of cases. For eligibility, that is one question, which the patient has signed. A failure that a model causes would answer any question about the records.

## In the exchange

With n contributors at the default budget, the standard errors of the useful share are:

| Option | Standard error | Cost |
| --- | --- | --- |
| Devices send a further coordinate of a quarter of the clip norm | 32 / n | 3% of the norm, and earlier devices cannot parse the assignment. |
| A failed update is a whole clip norm in a further coordinate | 8 / n | Having no usable records then differs from having some by √2 clip norms, twice the signed ρ. |
| **The coordinator replaces the clipping indicator x by 0.7x and 0.7·abs(x)** | 46 / n | The clipped share's margin is 43% wider. |

The last needs no change on devices, and covers running studies. With secure aggregation, devices would have to send both coordinates themselves.
Both sums are rounded to integers before their noise is added: an irrational multiple of integer noise would reveal the exact sum.

One version of 100 contributors decides nothing, so the evidence accumulates in a CUSUM test, whose state is in the ledger. In 200 simulated studies of 34 versions each:

| Contributors, useful | 400, 0 | 100, 0 | 50, 0 | 2,000, 800 | 400, 320 | 100, 100 | 20, 20 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Paused | 200 | 200 | 194 | 200 | 0 | 0 | 0 |

A study with 40% useful updates would pause after every version, so each pause halves the threshold, down to an eighth. Turning the test off at a resume would let a failed repair spend everything.

With eligibility criteria, the number of contributors is itself an estimate, and one that is too high looks like zeros. So the divisor is a standard error below it. Such a study pauses later than the table shows.
