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

The noise of a version, and of its count of contributors, hides whether one patient is in it. A device that uploads nothing looks like a patient who has left, and each patient's contributions stay within the budget.
So zeros are needed only where the researcher reads exact counts. A device asks the ledger for `counts_withheld`, before it trains, so that the read does not depend on the result.

| Option | Result |
| --- | --- |
| Stop checking in, with a backoff | Not built. The device would need a rule for trying again, and each try would cost a contribution. |
| Never upload zeros | Not built. The estimate below needs some, and a single failure would take a contributor from a round at its minimum. |
| **Upload zeros twice in a row, and then nothing until a turn succeeds** | A repaired app contributes in its next turn. A failing device occupies a place in the cohort, as in a study without privacy. |

The first version omitted the zeros after every kind of failure. But a round at exactly its public minimum shows an absence without noise, and an aborted round costs no budget.
A researcher writes each query, and can steer weights until chosen records overflow, so those two failures would have answered any number of questions. They always get zeros.

The count rises with the charge and is reset after a success, so a process that crashes in every turn is counted too.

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
