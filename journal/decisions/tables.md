# Reading tables without guessing

At 116244a the cells `12.000` and `800` had a mean of 406, the labels `0`, `1` and `UNK` were three classes, and
`drug___*` read `drug_abuse_score`. None gave a message. Options without a number were rejected by reasoning.

| Problem | Options | Chosen |
| --- | --- | --- |
| Column names | Exact only breaks the documented tolerance of case and spaces. Folding always merges `Hb` with `HB`, and widens `T*` to `time`. | Exact first, and folded only if nothing matches. Underscores are never collapsed. Models of spec version 1 keep their old matching. |
| `12.000` | Refusing every such number refuses a device whose only row has a specific gravity of `1.020`. Trusting any decimal in the file misreads a column of `12.000` and `800`. | Evidence per column, then per file, then the sample's magnitude, and otherwise an error with `decimal_separator` as the fix. |
| `-999` | A key alone leaves the default wrong. Treating it as missing is a guess: it is a valid ECG sample. | `missing_values`, and an error for an undeclared code that is an outlier. |
| Quotes in unread text | `encoding/csv` refuses `"Mild" pain`. With `LazyQuotes` it appends the following rows to that cell. | A scanner of 50 lines, fuzzed against `encoding/csv` on all text that the latter accepts. |
| Files without a header | The model's column order is a mapping that the patient did not sign: it can call any column `step_count`. | A device's file needs a header. |

Of 62 generated variants of `examples/table/sample.csv`, 116244a read 33 as the original and refused 17. The first new
reader read 36 and refused 14, each with its cause. The other 12 change a value on purpose. Five of those showed a silent
fault in the new reader: a label with left-over markup or a control character became a class of its own. They are now refused.
Fullwidth digits, accounting negatives and Markdown fences stay refused, because medical exports rarely have them.

Finding the decimal separator costs another pass. The 51,021 training beats load to the same values in 2.0 to 2.2 s,
against 1.2 to 1.5 s at 116244a, in three alternating runs on a busy machine.
