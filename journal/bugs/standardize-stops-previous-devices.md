# A standardization with a wide range stops the devices of 1f132b5

- **Status:** fixed
- **Found by:** a tester (a model), before the change was released.
- **Symptom:** they failed in every later training round.
- **Cause:** each later model held a result of the kind `statistics/2`, which they cannot parse.
- **Fix:** `--standardize` always uses `statistics/1`.
- **Test:** `TestStudyWithoutASampleRunsFromStatisticsToEvaluation`, which fails without the fix. `test_deviation_is_exact_in_a_wide_range` now asks for plain statistics.
- **Cost:** as in 1f132b5, a standardization resolves no deviation below a millionth of the range. Its margin shows that.
