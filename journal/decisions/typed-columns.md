# Typed columns

## Problem

Devices guessed what a cell means from the model and from the rest of its file. `-999` met `chol < 200`, and `Y` met `pregnant != yes`: a round read 23 rows where the terms permit 20.
Four bugs stayed open because terms of format 1 cannot say whether a column has numbers or codes. [The manual](../../docs/reference/columns.md) has the result.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where declarations live | In the signed terms. Each parsed criterion carries its own, so `MatchesCell` still works. | In the model: a device decides on eligibility without one, and patients do not sign it. |
| Encoding | Columns with equal declarations share one. | One each: at an estimated 70 bytes, 256 KiB would hold 3,700 of the 16,384 permitted columns. |
| Later additions | A list of extensions. Every parser refuses an unknown one. | Parsing it and refusing only at training: each caller would have to remember that check. |
| Inferred range | At least five times the largest expected magnitude, in steps of ten. | The sample's extremes or the model's `ranges`: they cut off real tails, and the first discloses a row. 100 times: `5.125` in [0, 100] stays ambiguous. |
| `12.000` | The one plausible reading, else the declared separator, else an error. | The file's other rows, as before: `12,400` was 12.4 or 12,400 according to its neighbors. The delimiter: a comma-separated file can have points between thousands. |
| `!=` without a list of values | Similar spellings meet neither `=` nor `!=`, and the output says that synonyms are not excluded. | Refusing the study file: documented files would stop working. |
| Own models without criteria | Format 1. | Format 2 with only `text`: earlier devices would stop, and nobody would gain. |
| A widened float32 in Python | An error where its two readings disagree. | Rounding it back: that reinterprets a float64. |

## What failed

- An undeclared label first only dropped its row. `comparison-label-case-mismatch` then counted 1 false and 0 true, instead of 1 and 3: dropping one spelling drops one class. It is an error again.
- Any prefix first counted as an abbreviation. By reading, `stage != I` would have dropped II, III and IV, also in running studies. Only a single letter before a word counts now.
- Every undeclared cell of a criterion first counted as evidence of another header. The cell `Y` was then taken for the column `y`.

## Result

Deleted: the search of a file for its decimal separator, the detection of codes from a column's other values, eligibility in either reading, and the quotes, `.0` and `∅` that `study create` added to criteria.
The checks for rows of totals and for other headers remain. They read other rows, but only to refuse a file.

Go and Python agree on 3,000 seeded terms with 30 rows each: on eligibility, errors, statistics and narrowing (`test_generated_tables_are_read_as_in_go`).
`TestMeaningOfARowDependsOnNoOtherRow` compares 300 generated files with their single rows.

The cost: a file whose `1.125` was resolved by its other rows is now refused, unless the range or a `decimal_separator` resolves it.
