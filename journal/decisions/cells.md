# One reader for cells

## Problem

Criteria, labels, features and statistics each interpreted a cell in their own way, and Python in a fifth. Tests of 1f132b5 gave:

| Input | Expected | Got | Cause |
| --- | --- | --- | --- |
| `"12,400"`, `"8,150"`, 640 and 0, with `Steps >= 100` | 3 rows | 1 | Criteria ignored `decimal_separator`, and took their limit for the column's typical value |
| Codes `01882`, `1882`, `345.1`, `345.10`, `250.0`, `250.00` | 2, 6, 1, 3, 4, 5 | 8, 0, 4, 0, 9, 0 | Anything that parsed as a number was compared by value |
| `UNK` under `relapse = Yes` | No label | False | Only the empty cell was unknown |

## Options for equality

| Rule | Fails on |
| --- | --- |
| By value | Every code with a leading or trailing zero |
| Exact text | `1.0`, which pandas writes for 1 in any column with a missing value. A device's file with one gap would match no criterion |
| A declared type for each column | Eligibility may not depend on the model, so the type would need a new format of the signed terms |
| **Exact text, and then a cell without its zero decimals** | `dx = 250` also selects `250.0`. `study create` refuses that criterion if the model lists both |

The last rule changes `dose = 2.5`, which no longer matches `2.50`. `study create` refuses it for a column that the model reads as a number.
The first version also changed criteria that patients had signed, so that `dose != 2.5` admitted `2.50`. The format of the terms now selects the meaning.
`=` with an integer is exact in both formats, which only narrows it, because otherwise nearly every study with criteria would need upgraded devices.

## The decimal separator and eligibility

A device decides eligibility before it has a model, so it does not know `decimal_separator`. Refusing an ambiguous file there would leave out
exactly the patients for whom the researcher declared the separator. The device therefore takes part if either reading has an eligible row.
The cost is an update of zeros from a device whose rows the declared reading excludes. A declared separator that a cell of the criterion's column
contradicts is an error, so a model cannot use it to select other rows.
