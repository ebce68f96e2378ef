# `fleet --wait` exited before the reserved evaluation could run

- **Status:** fixed
- **Found by:** a model that tried the researcher's steps.
- **Symptom:** when training had used the compensation budget, the fleet exited, and refused to start again. The round that the budget reserves for an evaluation had no devices.
- **Cause:** the fleet asked whether a training round could open, which needs the funds of two rounds.
- **Fix:** with `--wait` it stays, or starts, while the budget pays one round.
- **Test:** `TestWaitingFleetAnswersTheEvaluationThatTheCompensationBudgetReserves`.
- **Cost:** none.
