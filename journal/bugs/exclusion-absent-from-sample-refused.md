# An exclusion is refused if the sample has only eligible records

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** `study create` refused `smoker != current` for a sample with `no` and `former`. This was never released.
- **Cause:** [Another fix](unmatched-comparison-value-accepted.md) took two values as exhaustive if either was an answer such as `no`.
- **Fix:** Only two opposite answers are exhaustive.
- **Test:** `TestOneAnswerBesideAnotherWordDoesNotContradictAThirdValue` failed without the fix.
- **Cost:** None.
