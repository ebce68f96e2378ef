# `= yes` omits a row with `Yes`, without an error

- **Status:** open
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes.
- **Symptom:** Without a sample, `diabetic = yes` selected one of the rows `yes` and `Yes`. A device with only `Yes` reported no eligible records. The researcher's result shows neither.
- **Cause:** Categories are compared exactly, and an undeclared one excludes its row.
- **Fix:** None was tried. Selecting the row would widen signed terms, so new terms need a declaration of equal spellings, in both libraries and the portal.
  Refusing the file would lose its other rows too, and a device's error does not reach the researcher either.
- **Test:** `TestKnownBugEqualityOmitsARowInAnotherLetterCaseWithoutAnError`.
