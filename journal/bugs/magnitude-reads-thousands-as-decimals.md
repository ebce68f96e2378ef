# A high value with a thousands separator is read as a decimal

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** 6, 9 and `1,200` had the mean 5.4. A valid file was refused under the label `cost > 0`.
- **Cause:** the sample's magnitude overrode the declared range and the column's integers. A threshold of 0 counted as a magnitude.
- **Fix:** both now take precedence, and an ambiguous number of which only the sign is read is no evidence. Without a range, `1,234` still follows the magnitude.
- **Test:** `TestAmbiguousNumberNeedsExactlyOnePlausibleReading`, since [a regression](sample-range-reads-thousands-as-fraction.md).
  It fails if the magnitude takes precedence.
- **Cost:** a column with only `1` and `1.020` needs `decimal_separator`.
