# A footer with sums below 100 is read as a record

- **Status:** fixed under a label that differs in kind from the other first cells
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** `Summe,9,1` below three numbered days gave 4 records with the mean 4.5, for 3 with the mean 3. So did a sum that equals one of its signed addends.
- **Cause:** Only a listed label such as `Total` used the rule that most numbers of the row are sums. Any other label needed a sum of at least 100.
- **Fix:** `checkFooter` uses that rule for every label that differs in kind.
- **Test:** `TestFooterWithSumsIsRefused` failed without the fix. `TestRecordWithACoincidentalSumIsRead` has four more valid files.
- **Cost:** Of 100,000 generated valid files of 2 to 8 rows, mostly with mixed first cells, 80 are refused instead of 28. A file with such a label is scanned once more for each row of its footer.
- **Remains:** Small sums after an empty first cell, or after a word below other words, count as a record, because valid files have them.
- **Expected failure:** `TestKnownBugSmallSumsAfterAnEmptyFirstCellAreARecord`.
