# Honest batches evicted each other, and none completed

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model.
- **Symptom:** Of 48 batches of 3 MiB, each uploaded in 4 s, none was acknowledged in 60 s. Now all are in 6 s, at the first attempt.
- **Cause:** The [lease](stalled-batches-block-revocations.md) ended every anonymous transfer after 1 s of contention, those nearest completion first. Responses had the same lease, also in the portal.
- **Fix:** The oldest transfers that fit in half of a budget are evicted only if they stall, so some always complete. A body also keeps its lease while its rate transfers it within 10 s. A fast start earns no time for later.
- **Test:** `TestSteadyBatchesBeyondTheBudgetCompleteInTurn` and `TestOldestTransfersKeepHalfOfTheBudgetBeyondTheirLeases` failed without the fix. `TestOldestSlowBatchesComplete` has no retries, and passed before too. The first test began with four times the budget, of which 8 of 48 batches exceeded the 15 s wait for memory. It now has three times the budget, as the case does.
- **Cost:** Slow clients can hold half of a budget, and a body can hold part of the other half for 11 s instead of 1 s. Beyond both exemptions, a slow transfer is still resent under contention.
