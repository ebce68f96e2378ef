# `1,200` among integers is read as 1.2 again

- **Status:** partly fixed
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes. It was never released.
- **Symptom:** With a sample of values below 10, a device's 6, 9 and `1,200` had the published mean 5.4.
- **Cause:** A regression of [an earlier fix](magnitude-reads-thousands-as-decimals.md). [Typed columns](../decisions/typed-columns.md) take the only plausible reading, also if the range is merely inferred. The test's expectation was reversed with them.
- **Fix:** For a column without a `ranges` entry or a decimal separator, `fractionCheck` refuses the file if no number needs that decimal separator, and either one needs the other or the column has an unambiguous number. No cell changes its meaning.
- **Test:** `TestSampleRangeDoesNotMakeAFractionOfANumberThatTheFileContradicts`, `TestIneligibleRowsContradictAFractionButNeedNoEvidence`, and `TestAmbiguousNumberNeedsExactlyOnePlausibleReading` with the expectation of 1716145b. All failed without the fix.
- **Cost:** A second pass over a file with such a number. A file with only `1` and `1.020` needs `decimal_separator`, as in 1716145b.
- **Remains:** A file whose numbers are all ambiguous gets the plausible reading, and so does a column with `ranges`. `model predict` and a column that only a criterion reads have no such check.
- **Expected failure:** `TestKnownBugFileWithOnlyAmbiguousNumbersIsReadByTheSampleRange`.
