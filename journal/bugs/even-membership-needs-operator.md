# With four members, a replica with an empty disk never votes again

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** `safe-to-stop` approved the disk's replacement. After 90 s, the replica was still "waiting for another member to vote again", although the three others voted.
- **Cause:** `lowersQuorumBelowMajority` refuses to replace one of four voters with a learner.
- **Test:** `TestKnownBugOneOfFourVotersCannotRejoinWithAnEmptyDisk`, an expected failure.
