# `1,200` among integers is read as 1.2 again

- **Status:** partly fixed
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes. It was never released.
- **Symptom:** With a sample of values below 10, a device's 6, 9 and `1,200` had the published mean 5.4.
- **Cause:** A regression of [an earlier fix](magnitude-reads-thousands-as-decimals.md). [Typed columns](../decisions/typed-columns.md) take the only plausible reading, also if the range is merely inferred. The test's expectation was reversed with them.
- **Fix:** For a column without a `ranges` entry or a decimal separator, `fractionCheck` refuses the file if no number needs that decimal separator, and either one needs the other or the column has an integer. `model predict` does too. No cell changes its meaning.
  As in 1716145b, a plausible integer does not count against a number that does not end in 0 and whose thousands reading is at least 100 times the sample's magnitude.
- **Test:** `TestSampleRangeDoesNotMakeAFractionOfANumberThatTheFileContradicts`, `TestIneligibleRowsContradictAFractionButNeedNoEvidence`, and `TestAmbiguousNumberNeedsExactlyOnePlausibleReading` with the expectation of 1716145b. All failed without the fix.
- **Failed attempts:** Testers, both models, found these.
  1. Only plausible numbers contradicted the fraction, so 850, 920 and `1,200` had the mean 1.2. Every such integer did, so 1.125, 0 and 2.375 were refused.
  2. 36e3e0af refused every fraction without evidence in the file or in a new model key, `sample_separators`. A single row of 0.853 is its own evidence and 1.104 is not, so four devices with the mean 1.025 published 0.900. That rule and the key were removed before a release: `TestThreeDecimalsAreReadUnlessTheFileContradictsThem`.
- **Cost:** A second pass, up to the first evidence. A file with only `1` and `1.020` needs `decimal_separator`, as in 1716145b.
- **Remains:** A file whose numbers are all ambiguous gets the plausible reading: a specific gravity of `1.020` has the same bytes as 1,020 steps in a German export. So does `1,234` among 6 and 9.
  A column with `ranges`, and one that only a criterion reads, get the one reading that their signed range permits. So does a row that this reading excludes.
- **Expected failure:** `TestKnownBugFileWithOnlyAmbiguousNumbersIsReadByTheSampleRange`.
