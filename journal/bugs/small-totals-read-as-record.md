# A footer with sums below 100 is read as a record

- **Status:** fixed under a label that differs in kind from the other first cells
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** `Summe,9,1` below three numbered days gave 4 records with the mean 4.5, for 3 with the mean 3. So did a sum that equals one of its signed addends.
- **Cause:** Only a listed label such as `Total` used the rule that most numbers of the row are sums. Any other label needed a sum of at least 100.
- **Fix:** `checkFooter` uses that rule for every first cell that differs in kind, also an empty one. The first fix exempted that.
  One of the sums needs two addends other than 0: a tester, a model, found that the first fix refused a visit `Final` that repeated the only earlier dose.
- **Test:** `TestFooterWithSumsIsRefused` failed without the fix. `TestRecordWithACoincidentalSumIsRead` has four more valid files.
- **Cost:** Of 100,000 generated valid files of 2 to 8 rows, mostly with mixed first cells, 80 are refused instead of 28. That was measured for the first fix. A file with such a label is scanned once more for each row of its footer: `study simulate` on 200,000 rows and six labels took 1.4 to 1.7 s of CPU instead of 1.0 to 1.2 s, in three runs each.
  A last record with the only empty first cell is refused if most of its numbers are sums, until it is moved up. That rate was not measured.
- **Remains:** Small sums after a first cell of the same kind as an earlier one count as a record. Below `Mon,2,0` and `Tue,4,1`, the total `Woche,6,1` and the record `Wed,6,1` differ only in what a word means.
  Refusing both would refuse every file of words and counts whose last row happens to add up. Below `,2,0` and `02,4,1`, a total and a record are both `,6,1`.
  Small sums that are rounded, or that are a minority beside means, count too.
