# Simulating a study

A private study can run only once, and one trial with 20,000 patients took 18 minutes on a local cluster. An imitation in NumPy took 0.02 s,
but nothing would keep it equal to the product. [deterministic-simulation.md](deterministic-simulation.md) is about another subject, the servers' tests.

## What is shared

| Step | Code |
| --- | --- |
| Checks of a new study | `statemachine.ValidateCreation` |
| A round's task, with the rounded download | `round.BuildTask` |
| Training, queries, zeros after a failure, clipping, quantization | `client.OfflineRound`, with the `train.Device` of a fleet |
| Outliers, weight cap, threshold, noise, divisor, optimizer, clipped and useful shares | `coordinator.FinishRoundOffline` |
| When rounds stop | `consent.CheckOpensRounds` |

The package `simulation` itself selects devices, adds their payloads, and keeps the ledger's few numbers: budgets, payments, the clip norm and the head.
A query is a round, so `RunQuery` answers any kind that devices learn. Only the standardizing query runs from the command so far.

Devices rounded with an unseeded generator, so no two runs were equal. `Participant.RoundingSeed` fixes that, and only fleets set it.
A seed from the update's hash would have needed no field, but equal updates would then have equal errors, which add up.

`TestSimulationEqualsABenchmarkClusterBitForBit` replays a cluster's manifests and noise seeds, and compares the hash of each of 4 versions, for three studies:
a private logistic model with eligibility, standardization, a holdout and an adapted clip norm, a private MLP with 8-bit transfers, and a graph with batch normalization and weights without privacy.
It takes over the upload of a device that reported an error, because a simulation has no deadlines, and compares every other payload.
At first it took over only those with a deadline error, and failed 1 run of 14 under load. Pausing the test's process showed a second error with which a late device uploads zeros: its trainer was still running.

Python runs its own device code, and exchanges payloads with the command as lines of JSON. A second noise and optimizer in Python was the alternative, and was not built.

## Speed

All figures are from a shared machine with 32 cores. A trial of 20,000 patients has 680,000 updates, so 2 s on 4 cores allow 12 µs of CPU for each.

| Step, on 4 cores | Trial | Allocations per update |
| --- | --- | --- |
| The task is parsed and the model compiled once per round | 4.2 s | 51 |
| Also: each device keeps its preprocessed rows, and a graph's runner is reused | 1.6 s | 18 |

The two changes were measured only together. Before them, the profile had 4.0 of 14.5 s in reading and preprocessing rows, and 2.3 s in building runners.
What remains is about 7 µs for some 100 operations of arithmetic. One kernel for all devices would be far faster, but it would be a second trainer.

| Whole command, 34 versions | 32 cores | 4 cores |
| --- | --- | --- |
| 20,000 patients, 5 features, logistic | 1.09, 1.22, 1.42 s | 1.82, 1.89, 1.96 s |
| The ECG study on MIT-BIH, each version scored | 5.8, 6.8, 7.1 s | 5.6, 7.0, 7.5 s |
| 500 patients | 0.24 s | |
| 20,000 patients, 60 features | 4.1 s | |
| 20,000 patients, MLP | 7.3 s | |
| 500,000 patients | 44 s | |
| The ECG study's CNN, with its pooled fit | 46 s | |

`fleet` took 198 s for the same ECG study, once, which is 26 to 35 times as long. Its 34 rounds alone last 170 s. It reached a macro F1 of 0.360, and three simulations 0.372 to 0.392.
The ECG trial itself takes 1.6 to 2.2 s, and the rest is before it, in loading the tables. The MLP and the 500,000 patients spent more time in the kernel (46 and 210 s of CPU) than in the program, for a cause that was not examined.

## Choices

- A sweep of `cohort_size` first gave each setting the default device count of its own cohort. That changed the rows per patient too, so all settings now get the count of the largest cohort.
- A setting that `study create` would refuse for its noise still runs, with that message, because a sweep should show where the limit is.
- The plot is text, so it needs no library and works over SSH. The JSON lines serve any other plot.
- A cluster admits up to 101% of the cohort, and a simulation exactly 100%.

## Independent test

The tester was a model. Of 33 bad or unusual commands, [two gave a misleading result](../bugs/simulation-arguments-overwrite-each-other.md).
Of 64 variants of a table, 34 gave the same model, 7 were refused with their cause, and 18 had changed values. In four, such as `Never` for `never`, a criterion excluded the row, as its declaration requires.
A row of units was excluded too, and changed the model's hash. The command does not count such exclusions.

The bit-for-bit test took over the payload after any error, which would hide a device that fails only on a cluster. It now does so only after a timeout of the training, or an unacknowledged upload.
