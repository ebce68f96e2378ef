# One unavailable model stops the salvage of the later ones in its block

- **Status:** fixed
- **Found by:** a tester, a model, on real processes.
- **Symptom:** A model segment was lost, one replica was down, and the file of version 41 was corrupt on the others. A replica did not repair version 51, which its running peer had.
- **Cause:** A pass ends at its first failure, and every pass had the same order.
- **Fix:** Each pass has a random order. Continuing after a failure would let a paused peer cost one timeout per model.
- **Test:** `TestSalvagePassesAModelThatOnlyAnUnreachablePeerMayHave`.
- **Cost:** With k unavailable models in a block, a repair takes a mean of k + 1 passes.
