# A short stall failed a removal, and made a rotation report healthy nodes as pending

- **Status:** fixed in the command line
- **Found by:** An independent tester, a model, as a suspicion. The removal was repeated with a partition of 2 s, and the rotation only read.
- **Cause:** A removal took one refusal as final, although it only described the moment. A rotation's 5 s included the stall of the ledger or of its own process.
- **Fix:** `pollUntilDone` counts one poll for at most a third of its timeout. A removal repeats its checks and its request for 10 s, or a shorter `--timeout`.
- **Tests:** `TestRemovalOutlastsAStallOfARemainingVoter` and `TestOneStalledPollDoesNotUseUpTheTimeout`.
- **Cost:** A lasting refusal takes at least 10 s, and a node that drops packets is polled three times.
- **Remains:** `RemoveMember` still answers such a refusal with `invalid_argument`. The `authority` commands give each node 3 s, and are safe to repeat.
- **Expected failure:** `TestKnownBugRemovalBesideAnAbsentVoterIsAnInvalidArgument`.
