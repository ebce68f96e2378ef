# Five known faults, and a review of the device side

The reviewer is a model that wrote none of the code.

| Fault | Decision | Options not taken |
| --- | --- | --- |
| A truncated recovery code passed as an enrollment code. Its first 106 characters hold the private key. | Go and Python check the form, as the portal does. The Go client and the server share one parser. | |
| `sample_data` sent exact means and deviations. Two samples that differ by a row revealed that row. | Both are rounded to a power of two near an eighth of the deviation, or up to twice it below 128 rows. This is not differential privacy: a row can still move a value across a boundary. | Noise needs bounds that a sample does not have, and an amendment could not rebuild the model. Refusing small samples would break files that only describe the columns. |
| A restore made replaced keys valid again. | The registrar's commands record each replacement and closure in a local file, and `patient reapply` repeats those that the ledger lacks. The keys are valid until it runs, so the ports stay closed until then. | No backup can know what followed it. Disabling every key would make every patient enroll again. |
| A high `version_limit` spent the evaluation's budget. | Creation, a larger cohort, a smaller budget and new criteria now get the check that only a raised limit had. It still assumes that every signer takes turns. | A stop in the ledger ends with the next grant, and that round spends the others' last contribution. |
| A study whose eligible patients have spent their budgets opens and aborts rounds, if enough ineligible patients have signed. | Unchanged. An aborted round costs two records, and no budget or payment. | [Built and reverted](../variants/presumed-ineligibility.patch): presume that a patient is ineligible if a later signer spent a whole budget before their first turn. It stalled phones that return after an absence, and told the researcher that a later signer had contributed. |

The review also found that the phone library gave an app's trainer the columns that only a criterion names. It now removes them.

A device that cannot train a private study's model at all, such as a phone without a `Trainer`, uploads zeros and is charged.
That is unchanged, because whether a device uploads must not depend on the model.
