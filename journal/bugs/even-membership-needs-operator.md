# With four members, a replica with an empty disk never voted again

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `safe-to-stop` approved the disk's replacement. After 90 s, the replica was still "waiting for another member to vote again", although the three others voted.
- **Cause:** `lowersQuorumBelowMajority` refuses to replace one of four voters with a learner.
- **Fix:** One entry [swaps the voter's Raft ID](../decisions/quorum.md#an-even-number-of-members) for a new one that votes at once. The quorum never falls, and that rule is unchanged.
- **Tests:** `TestVoterOfAnEvenMembershipRejoinsWithAnEmptyDisk` and `TestOverlappingRecoveriesOfAnEvenMembership`.
- **Cost:** Such a voter copies its models after it votes, and not before. `status` and `safe-to-stop` wait for them.
