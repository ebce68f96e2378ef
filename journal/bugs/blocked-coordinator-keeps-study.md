# A coordinator that makes no progress keeps its study while it sends heartbeats

- **Status:** fixed
- **Found by:** A reviewer of the design, a model. A developer, a model, then reproduced it.
- **Symptom:** In a benchmark cluster, the coordinator's noise seed file was a FIFO. The study published nothing for 27 s, until the test ended.
- **Cause:** Only failures to fetch or stage a model, and rejected attempts, made a coordinator decline a study. Nothing detected a blocked step, or other repeated failures.
- **Fix:** Each heartbeat declines the studies whose step has spent 3 s, plus 1 µs per parameter, outside calls to other nodes, which have progress timeouts of their own. Steps that fail for 3 s decline it too, unless they await a holder of updates. A stall of the process or the ledger restarts both timeouts. The aggregator keeps its updates and continues the step, so a false alarm only moves the study. The longest gap was then 3.6 s, with rounds of 3 s.
- **Test:** `TestStudyIsDeclinedOnlyIfItsCoordinatorMakesNoProgress` failed without the fix.
- **Later correction:** A wait for a round's opening or deadline did not end a series of failures, so two failures a round apart could decline the study. A tester, a model, read that in the code. `TestWaitForARoundsDeadlineEndsASeriesOfFailures` shows it.
- **Cost:** The study avoids that aggregator for four rounds, and at least a minute.
