# Rows named Total are records beside rows of averages, or above their block

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** 10 or 8 records were read for 6.
- **Cause:** a total was compared only with all rows since the previous one.
- **Fix:** a file is also refused if every such row has a sum of at least 100 in one of three other layouts.
- **Test:** `TestSumsAreRefusedWithAnyLabelAndLayout`.
  It fails without `hasBlockSums`.
- **Cost:** another pass over a file with such a label, which holds its rows in memory. Lipid panels in long form, in which each row Total is exactly the sum of the adjacent HDL, LDL and VLDL, have the same layout and are refused too. The error names the remedy, which is to put another column first.
