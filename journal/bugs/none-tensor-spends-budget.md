# Python: a `fit` that returns None for a tensor spends the budget on zeros

- **Status:** open, as a case of [failing-training-spends-budget](failing-training-spends-budget.md)
- **Found by:** A model that tested the attempt to fix that bug, on real processes.
- **Symptom:** `return [parameters[0].sort()], 1, {}` was charged 7 times, although the attempt allowed two charges for any defect other than a NaN.
- **Cause:** The attempt took a tensor that is not numeric for a NaN. It is [undone](overflow-exception-discloses-value.md), so no failure is treated differently from another.
- **Why it stays:** The model and the records decide which branch of `fit` runs, so a missing upload after None could disclose the records.
- **Test:** `test_failure_that_records_can_cause_gives_zeros` requires the zeros. The expected failure is that of the other bug.
