# `1,200` among integers is read as 1.2 again

- **Status:** partly fixed
- **Found by:** a reviewer of the [admitted remainders](../measurements/admitted-remainders.md), a model, on real processes. It was never released.
- **Symptom:** With a sample of values below 10, a device's 6, 9 and `1,200` had the published mean 5.4.
- **Cause:** A regression of [an earlier fix](magnitude-reads-thousands-as-decimals.md). [Typed columns](../decisions/typed-columns.md) take the only plausible reading, also if the range is merely inferred. The test's expectation was reversed with them.
- **Fix:** For a column without a `ranges` entry or a decimal separator, `fractionCheck` refuses the file unless a number needs that decimal separator, or the column's sample has such fractions and no number needs the other one. New models record that as `sample_separators`. `model predict` does too. No cell changes its meaning.
- **Test:** `TestSampleRangeDoesNotMakeAFractionOfANumberThatTheFileContradicts`, `TestIneligibleRowsContradictAFractionButNeedNoEvidence`, and `TestAmbiguousNumberNeedsExactlyOnePlausibleReading` with the expectation of 1716145b. All failed without the fix.
- **Failed attempt:** The first fix refused only a file whose plausible numbers contradicted the fraction. A file with only ambiguous numbers passed, and a tester, a model, had the mean 1.2 for 850, 920 and `1,200`.
  It also refused 1.125, 0 and 2.375 although the sample had that form: `TestSampleWithThreeDecimalsIsEvidenceForItsColumnAndSeparator`.
- **Cost:** A second pass, up to the first evidence. `study simulate` on MIT-BIH took 1.8 to 2.0 s of CPU, and 1.8 to 2.3 s without the check, in three runs each. Without such a sample, or in a model of an earlier release, a file whose only fraction is a specific gravity of `1.020` is now refused, though 1716145b read it. It needs `decimal_separator`, `ranges`, or the spelling `1.02`.
  That file has the same bytes as one with 1,020 steps from a German export.
- **Remains:** A column with `ranges`, and one that only a criterion reads, get the one reading that their signed range permits. So does a row that this reading excludes.
