# A standardization with a wide range stops the devices of 1f132b5

- **Status:** fixed
- **Found by:** a tester (a model), before the change was released.
- **Symptom:** they failed in every later training round.
- **Cause:** each later model held a result of the kind `statistics/2`, which they cannot parse.
- **Fix:** aggregators assign the result as `statistics/1`, with each wide range narrowed to the mean ± the deviation, so all devices compute the exact figures. The first attempt, always querying with `statistics/1`, lost deviations below a millionth of the range.
- **Test:** `TestAssignedStandardizationIsExactInTheReleasedFormat` and `test_deviation_is_exact_in_a_wide_range`.
  The first test fails without `ConvertPersistentResult`.
- **Cost:** without `--basic`, those devices skip the query itself, and afterwards train only through upgraded aggregators.
