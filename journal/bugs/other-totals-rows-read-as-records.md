# A last row of sums is a record unless its label is on a list

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** 5 records were read for 4.
- **Cause:** only a listed label started the check.
- **Fix:** a last row with a sum of at least 100 is refused if its first cell differs in kind from all others, or is another such sum. Smaller sums, and an unlisted label among other words, still count as a record, because valid files have those coincidences.
- **Test:** `TestSumsAreRefusedWithAnyLabelAndLayout`.
  It fails without `checkLastRow`.
- **Cost:** 3 of 100,000 generated valid files of up to 8 rows were refused, each with multiples of 100 and an empty first cell in its last row. There is a pass for each number of at least 100 in the last row, which ends once the sum exceeds it.
