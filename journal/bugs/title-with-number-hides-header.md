# A wide title row with a number hides the header

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** the error asked for a header that the file had.
- **Cause:** such a row counted as a record, and the header below it as absent.
- **Fix:** a single such row is a title if it has a word where the first record has a digit, and is wider than the header or not adjacent to it. Otherwise the error names its line and the header's.
- **Test:** `TestTitleWithANumberIsSkippedUnlessItMayBeARecord`.
  It fails without `findHeaderBelowNumbers`.
- **Cost:** none.
