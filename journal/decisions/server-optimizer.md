# FedAdam: where its state lives, and its defaults

FedAvg needs only the parent model. FedAdam also needs two moments per parameter. They must survive the
coordinator, be as durable as the model, and hold nothing of a rejected attempt: two candidates of one round
differ by a revoked patient's update.

## Where the state lives

Only the last option was built.

| Option | Verdict |
| --- | --- |
| In the coordinator's memory | Lost at failover. A restart from zero would make a version depend on which process computed it. |
| Recomputed from the chain | A step is `m / (sqrt(v) + tau)`, rounded into a float32 parameter. It does not determine the mean. |
| In the `Publish` entry | Megabytes in the Raft log, ahead of revocations. |
| A second file in the model store | Devices would not download it. But staging, holders, repair, cleanup, backup and verification would each need a second hash. |
| In the safetensors metadata | Other readers would not see it, but base64 in a 4 MiB header ends at about 390,000 parameters. |
| **The last tensor of the model file** | No new record, file or call. The next version is a pure function of the parent file and the manifest's sum. |

The cost is the download. The ECG model's 9,349 parameters take 112 KB in place of 37 KB, and the largest model
has a third as many parameters. Aggregators have since learned to remove the tensor from what devices download.

The ledger, not the command, appends the zero state to version 0. All versions then share one header, as the
checker requires, and a client of the control API cannot omit it.

## Determinism

Go may fuse a multiplication with an addition on arm64, unless the product has an explicit conversion.
A hash of a golden model would hardly notice: the fused result differs in the last bit of a float64, which
rounding to float32 almost always hides. The test instead uses inputs whose two products cancel exactly.
Under emulated arm64 it passes, and the disassembly has no fused instruction. With one conversion removed it
fails, with -4.0e-18 in place of 0.

## Defaults

Offline, with the servers' own arithmetic: 3-fold cross-validation by record on the MIT-BIH training table,
300 devices per round, `beta2` 0.99, one run per fold. Each cell is the mean F1 of class V after 10, 30 and 100 rounds.
The table shows 10 of the 27 FedAdam settings that were tried for each model.

| `learning_rate` | `tau` | `beta1` | MLP | Logistic |
| --- | --- | --- | --- | --- |
| FedAvg | | | 0.15, 0.47, 0.65 | 0.12, 0.40, 0.48 |
| 0.1 | 0.001 | 0.9 | 0.48, 0.53, 0.59 | 0.37, 0.30, 0.38 |
| 0.03 | 0.001 | 0.9 | 0.54, 0.67, 0.63 | 0.29, 0.39, 0.39 |
| 0.01 | 0.001 | 0.9 | 0.15, 0.54, 0.67 | 0.23, 0.30, 0.33 |
| 0.001 | 0.01 | 0.9 | 0.06, 0.05, 0.07 | 0.08, 0.07, 0.09 |
| 0.01 | 0.001 | 0.5 | 0.54, 0.69, 0.69 | 0.28, 0.30, 0.34 |
| 0.003 | 0.0001 | 0.5 | 0.53, 0.69, 0.71 | 0.26, 0.23, 0.27 |
| 0.003 | 0.0001 | 0 | 0.55, 0.71, 0.71 | 0.23, 0.24, 0.28 |
| **0.01** | **0.001** | **0** | 0.56, 0.71, 0.69 | 0.29, 0.31, 0.34 |
| 0.01 | 0.0001 | 0 | 0.69, 0.68, 0.66 | 0.27, 0.30, 0.34 |
| 0.03 | 0.001 | 0 | 0.54, 0.67, 0.64 | 0.31, 0.36, 0.37 |

- The first guess was 0.01, 0.001 and the usual `beta1` of 0.9. It was no better than FedAvg after 10 rounds:
  without bias correction, the first step is a tenth of that without momentum.
- The first row of FedAdam has the defaults of Flower's current strategy. After 100 rounds it is below FedAvg.
- Momentum gained nothing. It also keeps moving later versions along an update whose patient has since revoked.
  That breaks no promise, because the update was published, but it is hard to explain to a patient. The default is 0.
- No setting matched FedAvg for the logistic model after 100 rounds; the best reached 0.40. FedAvg stays the default.

On the test table, without noise, class V F1 after 100 rounds was 0.79, 0.83 and 0.85 with FedAvg, and 0.81, 0.85 and 0.84 with FedAdam. A first set of those six
runs shared its cores with other work, at a load average near 200. The final scores were within 0.01 of the published ones,
but the checker reported 85 to 106 violations per run, with either optimizer. Those that it listed were all cohorts left unfilled.
