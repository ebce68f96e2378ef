# An overflow that raised an exception let a researcher read one patient's value

- **Status:** fixed, by undoing its cause. No release had it.
- **Found by:** A model that tested [the attempt to spend no budget on repeated failures](failing-training-spends-budget.md), on real processes.
- **Symptom:** The researcher chose a `device_learning_rate` at which `math.exp` overflowed, and lowered it until a round at its minimum published. That rate gave the patient's glucose to within 5, for 3 contributions at epsilon 1.
- **Cause:** From the third failure in a row a device uploaded nothing, except after a query or a NaN. No list of error types separates the failures that records can cause from the others.
- **Fix:** Go, the phone library and Python upload zeros after every failure again. A secret threshold [does not suffice](../decisions/wasted-budget.md#repeated-failures).
- **Test:** `test_failure_that_records_can_cause_gives_zeros` has ten failures in a row, and `TestKnownBugTrainerThatAlwaysFailsSpendsTheWholeBudget` requires zeros after each of eight.
- **Cost:** Training that always fails spends the budget again.
