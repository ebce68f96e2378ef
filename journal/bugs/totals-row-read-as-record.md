# Rows of totals are read as patient records

- **Status:** fixed
- **Found by:** the independent tester of the researcher's tools, a model.
- **Symptom:** 5 or 6 records were read for 4.
- **Cause:** only a single last row with the label in cell 0 was refused.
- **Fix:** a label in the first non-empty cell of any row is refused unless it is evidently a value: its column has other words, and its numbers are not the sums of other rows.
- **Test:** `TestRowOfTotalsIsRefusedAndAValueIsNot`.
  It fails if only a label in cell 0 of the last row counts.
- **Cost:** a second pass over a file that has such a label.
