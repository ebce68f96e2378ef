# A secret threshold of contributors

## The problem

In a private study with criteria, [researchers get no exact counts](researcher-view.md). But they see whether a round published. With 19 known
contributors and a minimum of 20, that told them with certainty whether the next patient was eligible. Aborted rounds cost no budget, so any noise can be sampled without limit.

The sparse vector technique answers any number of such comparisons at the cost of the positive ones. It needs noise that is unbounded below,
and patients sign that no version has fewer than the minimum. A version at exactly the minimum is therefore always a proof, and can only be made rare.

## Options

All but the last were rejected by calculation, and not built.

| Option | Why not |
| --- | --- |
| A secret offset alone | The patient at whom the study starts is still certainly eligible. |
| Offset and noise, both at least 0 | Enough aborted rounds reach the noise 0, which leaves the offset alone. |
| Offset and Laplace noise of a fixed scale | With an offset of 14 and a scale of 1.6, one round in about 10,000 needs only the minimum. That is three hours of rounds of 1 s. |
| A threshold that rises with each abort | A study that recruits slowly would need ever more patients, and `study create` could name no cohort. |
| Noise that narrows with the aborts since the last version | Each version resets it, so the chance of a proof grows with `max_contributions`. It also needs a counter in the ledger. |
| A scale of 4√`max_contributions`, as for the estimates | It gives 55% at any minimum, but needs an offset of ten scales: 240 more contributors, also in a study of a rare disease. |
| A seed from the aggregators' secret | A rotation would draw a new offset. |
| **An offset in proportion to the minimum, and noise that narrows with the round's number** | Chosen. |

Round r needs only the minimum with a probability below 1/(r + 100)², which sums to less than 1% over any number of rounds. The need stays at twice the
minimum for the study's whole life. The protection follows from a value that patients sign and reviewers see, and no amendment of the cohort can remove it.

The seed is the request ID of the first private `OpenRound` with criteria at cluster version 4. It is random, replicated and unreadable for researchers already, as is the salt
of a manifest's commitment, so no command changed.

## Measurements

One of 400 studies with a minimum of 20 had a round at the minimum within 3,000 rounds.

The observer below knows the offset, keeps the other contributors about 1.5 scales under it, and applies the likelihood ratio test to all rounds. Each cell has 1,500 trials,
with a standard error of up to 1.3 points. The distance was not optimized.

| Minimum | One version | 35 versions | 35 versions, from round 100,000 |
| --- | --- | --- | --- |
| 20 | 63.9% | 99.5% | |
| 100 | 52.3% | 68.9% | 85.7% |
| 500 | | 55.1% | 56.7% |

## What remains

- At a minimum of 20, that observer is almost certain. It takes about 30 known patients, none of whom drops out or runs out of budget for hundreds of rounds.
- Late rounds have less noise, which is the price of the bound on all rounds.
- A running study with between one and two times its minimum can stop publishing at the upgrade.
- Aborts above and below the signed minimum take the same code path, with the same reason. Their timing was not measured. If a contributor's
  revocation rejects a `Publish` and the retry falls below the threshold, the abort comes one attempt later than others.
