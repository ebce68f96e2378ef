# A row of sums is a record if its label has a digit, or if another footer row follows it

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** a last row of exact column sums was read as a record with the label `Total 2027`, `Total for 4 days` or `Tổng tháng 1`. So was `Summe` above `Maximum`.
- **Cause:** [the earlier fix](other-totals-rows-read-as-records.md) took only a cell without a digit for a label, and examined only the last row.
- **Fix:** a label with a digit counts if it has a word such as `total` that no earlier first cell has, or any word below dates, numbers or codes. Up to 6 final rows form a footer. The label is irrelevant if one sum is at least 1,000 times the greatest common divisor of its addends, or two are at least 100 times. Weaker sums under a label that resembles the others remain a record, because doses and lipid panels have them. The Python library reads no CSV.
- **Test:** `TestFooterWithSumsIsRefused`, which failed without the fix, and `TestRecordWithACoincidentalSumIsRead`.
- **Cost:** of 100,000 generated valid files of 2 to 8 rows, 14 are refused instead of 11. All have mixed drug names in the first column. If that column has words, up to 6 rows are compared with the sums, instead of 1.
