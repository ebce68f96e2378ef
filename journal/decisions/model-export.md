# Predictions, ONNX and model cards

A researcher got tensors and a description of their preprocessing, and `model get -o m.onnx` wrote safetensors.

| Question | Choice | Rejected |
| --- | --- | --- |
| The declarations that a prediction needs | `model get` adds those that differ from the model's implied ones, as `fedfence.columns`. With `fedavg` the initial model has them too, because the file's hash otherwise [differed from the receipt's](../bugs/saved-model-differs-from-its-receipt.md). | Only the spec: an age of 111 would be a value, where training took it as missing. Only in the initial model: every device would download them in every round, and no amendment would reach them. |
| ONNX inputs | One per column. Numbers are doubles, so that ranges and codes compare as in the reader. | One float matrix: the caller would encode categories, and 110.00000001 would be within a range that ends at 110. |
| An undeclared category in ONNX | NaN and an empty class. The lookup has each usual spelling that the product's reader accepts. | Missing: a misspelling would silently give another prediction. |
| The writer | `protowire`, for the few messages of an inference graph. | Generated code for all of `onnx.proto`. |
| The output of `predict` | The line number, `--keep` columns and the results. | All input columns: unread cells may be in another encoding. Only the results: an empty line would shift the rows. |
| Python | It runs the command. | A second reader and evaluator. |

## Measurements

The logistic model of `examples/paper`, three alternating runs, from the start of the process to CSV on its standard output. The machine was heavily loaded, so only the ratios mean much.

| Rows | `model predict` | The manual's program, with ONNX Runtime and pandas |
| --- | --- | --- |
| 200 | 0.04 to 0.10 s, 51 MB | 1.5 to 3.8 s, 141 MB |
| 1,000,000 | 4.5 to 6.6 s (5 s of CPU), 165 MB | 7.7 to 11.1 s (19 to 20 s of CPU), 560 MB |

It was not profiled. The reader holds the file's text, and the rows are evaluated and written in batches.

Of 62 variants of the table, none was misread silently. 30 gave the same result, 26 an error with the cause, and 5 had a cell that was made missing on purpose. One failed in the test's own shell quoting.

## Independent test

A model that wrote none of this followed the example from the manual. Its second fleet enrolled new patients with the same rows, an evaluation that preceded their grants was aborted, and the budget left two queries.
The example now has one fleet and four contributions for queries. It also found a [saved model without its receipt's hash](../bugs/saved-model-differs-from-its-receipt.md), and reproduced the [fleet that outlived its study](../bugs/waiting-fleet-outlives-a-closed-study.md).

These held: cards with coefficients and subgroups, with withheld counts, with a raised ε, with Markdown and HTML in the title and the description, and of an initial model that is only tensors.
