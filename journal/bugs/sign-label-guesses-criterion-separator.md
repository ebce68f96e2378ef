# A criterion on the column of a label `X > 0` reads `1,125` as 1125

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** With the label `dose > 0` and the criterion `dose > 5`, a device used 3 records instead of 1. This was never released.
- **Cause:** [Another fix](magnitude-reads-thousands-as-decimals.md) ignored the ambiguity in a column of which the label reads only the sign.
- **Fix:** Any comparison of that column with another value than 0 restores the check.
- **Test:** `TestCriterionOnTheColumnOfASignLabelNeedsEvidenceForTheSeparator` failed without the fix.
- **Cost:** Such a file needs `decimal_separator`.
