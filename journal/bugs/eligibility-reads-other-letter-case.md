# A device without the column `T` decides its eligibility from `t`

- **Status:** open
- **Found by:** a review by a model. It is the remainder of [another bug](folded-name-reads-unsigned-column.md).
- **Symptom:** The sample has `T` and `t`, the terms have `T > 38`, and a device's file has only `t`. The device stores a decision from `t`, and may check in. Each round then refuses the file, so no value of `t` is used.
- **Cause:** Only the model lists the names that the sample distinguishes by case, and a device decides before it receives a model.
- **Fix:** None. Exact matching would exclude every device whose header has `Age` for `age`. The list would have to be in the signed terms, whose encoding earlier devices must still parse. After the file is corrected, a new grant repeats the decision.
- **Test:** `TestKnownBugEligibilityReadsOtherLetterCase`, an expected failure.
- **Cost:** None.
