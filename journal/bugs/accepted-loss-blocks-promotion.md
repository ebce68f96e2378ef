# Accepted losses blocked a promotion while a member was down

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A replica with a new disk stayed a learner, so three running replicas of five committed nothing.
- **Cause:** Each start needed a new answer from every member before a file counted as lost. The accepted losses in the ledger were not consulted.
- **Fix:** For an accepted loss, the answers of half of the peers suffice, for segments and for models. Ignoring such files altogether was rejected: `backup repair` may have put them back.
- **Test:** `TestAcceptedLossBlocksNothingWhileAReplicaIsDown`, which fails without the fix, and `TestAcceptedLossNeedsTheAnswersOfHalfOfThePeers`.
- **Cost:** It needed [an end of the acceptance](repaired-loss-stays-accepted.md). A loss that was not accepted still needs every member's answer.
