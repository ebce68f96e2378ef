# `label: dx = yes` reads the cell `Yes` as false

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 0 true labels instead of 3.
- **Cause:** every other text compared as false.
- **Fix:** `checkComparable` refuses a cell that differs only in spelling, and names its line.
- **Test:** `TestUnknownLabelIsNeitherTrueNorFalse`. The case failed at 1f132b5.
  The test fails without `checkComparable`.
- **Cost:** none.
