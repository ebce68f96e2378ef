# What a researcher sees

## The problem

A clinician who recruits patients knows the order in which they signed, and so each one's mandate index. A device without
eligible records never checks in. At 1f132b5, a researcher read 100 of 100 diagnoses from the gaps in one manifest, and two
studies' manifests linked 134 of 150 patients.

Removing the manifest is not enough. If patients sign one at a time, the count rises by one exactly when the latest is
eligible. These values all gave the exact count:

| Value | How |
| --- | --- |
| `contributor_count`, `total_weight`, the counts of a round and of its progress | Directly. Those of the last round were public. |
| The reason of an aborted round, and diagnostics | In their text. Aborted rounds cost no budget, so they repeat without limit. |
| `compensation_paid` | Divided by the compensation. It was public. |
| Whether the compensation budget allows a round or a query | As a threshold that amendments move. |
| The counts of covering and exhausted mandates, and of a dry run with a lower budget | Only eligible patients spend budget. |
| The margin of the clipped share, and the adapted clip norm | The margin is a constant divided by the count. |
| A query's result | In the model's metadata. |
| The model | Every change is a multiple of `clip_norm / 32767 / count`, and its noise has a scale proportional to `1 / count`. |

## Coarse counts

The first four options were rejected by argument, and not built.

| Option | Why not |
| --- | --- |
| Round the count | The patient at whom it steps is certainly eligible. |
| Round with a secret offset for each study | The same. Only the count at which it steps is unknown beforehand. |
| Noise of a fixed scale in each read or round | Reads and aborted rounds are free, so it averages out. |
| No count, and divide by `cohort_size` | A study with 200 eligible patients and a cohort of 2,000 trains with a tenth of its step, and its researcher cannot tell. |
| **One noisy count in each version, scaled to the contribution limit** | Chosen. |

A patient is in at most K = `max_contributions` versions. With a scale of 4√K, all their counts together shift by a quarter of a standard
deviation, and the best guess is right with a probability of Φ(1/8) = 55%, even if every other patient is known. A scale of
2√K would give 59.9%, which leaves no slack below 60%. All other counts are withheld, because each would need its own noise.

`TestAllEstimatesTogetherHideOnePatient` measures that observer in 10,000 trials for each setting: 52.2% to 55.3% at K = 1, and 54.8% to 55.0% at K = 35.
One run at K = 200 gave 53.9% to 55.2%.

The estimate is also the divisor, so the model reveals nothing more about the count. It is never below its own margin: for 30 contributors, an
estimate of 1 would multiply the step by 30. At the default K, the divisor is within 25% of the count in 95% of the versions from 200 contributors on.
Statistics divide by their own noisy record count, and do not use it.

## The compensation budget

Charging the estimate would let real payments exceed the approved budget. Charging the exact amount in secret leaves a threshold that
reveals it. So each version reserves the cost of a full cohort, which is public. The price is that an oversized cohort needs a larger budget.

## The commitment

The Merkle leaf hash of a `Publish` record already is a salted commitment: the record has a random `request_id` of 128 bits. Using it
needs no new stored field, covers every earlier version, and lets a researcher verify inclusion offline. A separate hash beside the manifest
would have left old versions without one. Splitting the leaf would prove the model hash without the ledger's signature, but changes the
tree's format for every verifier. An auditor's replay checks that signed statement instead.

## One filter

Redaction in each handler had missed the public counts. An interceptor now copies each response through a table of all fields, and
diagnostics are computed from the filtered response. A field without a class is dropped, and fails a test.

## Spent budgets

A coordinator could decline to open a round from its own view, but devices, the command line and metrics would then each need the same rule. The ledger
sets a flag in the study instead, which `CheckOpensRounds` reads for all of them. Every grant clears it, also one without budget:
otherwise the flag would tell whether that patient had contributed.

## The independent test

`TestResearcherCannotGuessWhichRecruitsAreEligible` recruits 200 patients in each of four studies. It turns every response, size, error and latency
into about 1,000 features, and guesses each patient with the decision stump that fits the earlier ones best.
At 1f132b5 it guessed 769 of 800 right. With the filter, three runs gave 407, 397 and 395. With rounding but no noise, the study at a rounding boundary gave 192 of 200.
