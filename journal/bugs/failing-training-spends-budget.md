# Training that fails in every round spends the whole privacy budget on zeros

- **Status:** open
- **Found by:** A model that reviewed the manual's limits, on real processes.
- **Symptom:** A `fit` that always raised was charged 8 of 8 contributions. Training that always ends too late does the same. The study pauses only if most of its updates are zeros.
- **Cause:** A device answers every failure with zeros, on purpose: if it stopped, a model that fails on chosen records would show those patients by their absence. Only [a call that never returns](python-hung-fit-spends-budget.md) stops it.
- **Attempt:** A device uploaded zeros twice in a row, and then nothing until a turn succeeded, if the study withheld its counts. That [disclosed patients' values](overflow-exception-discloses-value.md), and is undone.
  [The decision](../decisions/wasted-budget.md#repeated-failures) shows why no narrower rule is sound, and names an untried one.
- **Test:** `TestKnownBugTrainerThatAlwaysFailsSpendsTheWholeBudget`, an expected failure.
