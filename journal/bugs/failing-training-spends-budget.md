# Training that failed in every round spent the whole privacy budget on zeros

- **Status:** fixed
- **Found by:** A model that reviewed the manual's limits, on real processes.
- **Symptom:** A `fit` that always raised was charged 8 of 8 contributions. Training that always ended too late did the same.
- **Cause:** A device answered every failure with zeros, on purpose: with exact counts, a model that fails on chosen records would show those patients by their absence.
- **Fix:** The spending file counts the turns since the last success. After two, the device still checks in and trains, but a failure uploads nothing and is refunded. See [the decision](../decisions/wasted-budget.md#repeated-failures).
- **Remains:** Below cluster version 4, a study without criteria has exact counts, and keeps getting zeros. Code that fails in every other round still spends half of the budget on zeros.
  A query, and an update with a NaN, always get zeros. So a model that diverges still spends budgets until [the study pauses](../decisions/wasted-budget.md#in-the-exchange).
  A study without criteria [publishes at exactly its minimum](public-threshold-discloses-absence.md), so a round that is one contributor short now also shows that a device's training keeps failing.
- **Test:** `TestRepeatedFailuresSpendNoBudgetUnlessCountsAreExact` and `test_repeated_failures_spend_no_budget`. The phone library uses the Go code.
- **Cost:** One more write of the spending file in each private turn, and one `GetStudy` in each turn of a failing device. Devices without usable records no longer help a round to reach its minimum.
  While the count is not 0, an earlier release refuses the spending file, because of its key `failure_count`.
