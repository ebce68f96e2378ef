# A wide file is refused for one coincidental sum, and its check outlasts the round

- **Status:** fixed
- **Found by:** a tester, which is a model. It is a regression of [the fix for footers](totals-label-with-digit-read-as-record.md).
- **Symptom:** 7 of 100 files with 7 rows of 1,440 random activity counts were refused as having a row of totals. With 3,000 columns, reading took longer than a round of 10 s.
- **Cause:** one sum of 1,000 units was proof, however many columns and rows had been tried. Each column's sum took another scan of the file.
- **Fix:** the thresholds grow in proportion once the row's other numbers of at least 100, times the footer's row count, exceed 5 for each sum. One scan adds up all columns of a row. A footer whose label differs in kind from the other first cells still needs only one sum.
- **Test:** `TestWideRowNeedsSumsInProportionToItsOtherNumbers` and `TestSumsOfAllColumnsTakeOneScan`. Both failed without the fix. None of the tester's 4,104 generated valid files is refused, and one of 7 by 1,440 takes 23 ms instead of 1.4 s.
- **Cost:** a footer whose label resembles the other first cells is read as a record if it has few sums among many other large numbers, such as one sum below 4,000 beside 20 means of at least 100.
