# Training that fails in every round spends the whole privacy budget on zeros

- **Status:** open
- **Found by:** A model that reviewed the manual's limits, on real processes.
- **Symptom:** A `fit` that always raised was charged 8 of 8 contributions. Training that always ends too late does the same. The study pauses only if most of its updates are zeros.
- **Cause:** A device answers every failure with zeros, on purpose: if it stopped, a model that fails on chosen records would show those patients by their absence. Only [a call that never returns](python-hung-fit-spends-budget.md) stops it.
- **Test:** `TestKnownBugTrainerThatAlwaysFailsSpendsTheWholeBudget`, an expected failure.
