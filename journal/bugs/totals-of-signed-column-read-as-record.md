# A row of totals was read as a record if its column had negative numbers

- **Status:** fixed
- **Found by:** a tester (a model). Release 1f132b5 has it too.
- **Symptom:** `device run` trained on the footer `Summe,1796` below 811, 902, 731, -433 and -215.
- **Cause:** The check dropped a column once a partial sum exceeded the total, and ignored negative totals.
- **Fix:** The reader notes the columns with a negative number, and sums those to the end.
- **Test:** `TestFooterWithSumsIsRefused` failed without the fix. The tester's script passes.
- **Cost:** Up to one more scan of the file for each examined last row with an unusual label and a large number in such a column. Such a sum does not count beside a first cell that resembles the records', unless that is a word that none of them has.
