# A device without the column `T` decides its eligibility from `t`

- **Status:** fixed
- **Found by:** a review by a model. It is the remainder of [another bug](folded-name-reads-unsigned-column.md).
- **Symptom:** The sample has `T` and `t`, the terms have `T > 38`, and a device's file has only `t`. The device stores a decision from `t`, and may check in. Each round then refuses the file, so no value of `t` is used.
- **Cause:** Only the model lists the names that the sample distinguishes by case, and a device decides before it receives a model.
- **Earlier attempts, in format 1:** None. For signed terms, none is possible: the terms and the file are the same as in a study whose sample has only `T`, where `t` must match. Two attempts were tried and not kept.
  Exact matching of criteria excluded a file with `Age` under `age > 40`. A marker in new terms, a further `!=` criterion that earlier devices can parse, excluded the records of `T = unknown`, and adding it to a running study needs new signatures.
  After the file is corrected, a new grant repeats the decision.
- **Fix:** [Typed columns](../decisions/typed-columns.md). The declaration has `exact_name`, which the decision reads. Terms of format 1 cannot say it; their rounds still refuse the file.
- **Test:** `TestEligibilityReadsNoColumnInAnotherLetterCaseIfTheSampleHasBoth`.
- **Cost:** None.
