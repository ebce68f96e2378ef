# An original with the higher start count led alone after the cluster had grown

- **Status:** fixed
- **Found by:** the tester of [the fix that caused it](original-with-learners-split-brain.md), a model.
- **Symptom:** A single replica moved to a copy, and its original started three more times. After the copy had grown to three voters, the original led alone and acknowledged a revocation that the majority never had.
- **Cause:** The original waited only if its incarnation was below the one that `member add` had stored. Two directories count their starts separately, so their incarnations have no order.
- **Fix:** The invariant: a single voter leads only if its directory has had exactly the stored incarnation, or has caught up since. The Raft log remembers a match as `ancestor_incarnation` before the next incarnation, so a crash before `members.json` is updated blocks nothing. `member add` overwrites the incarnation instead of keeping the maximum, and also stores the new name, as `init add` does.
  Two limits remain. Nothing marks an original outside the cluster directory of `member add`. Nor is one marked whose copy first started under an earlier release, and then promoted the learners that both logs had.
- **Test:** `TestOnlyTheServingDirectoryLeadsAfterMemberAdd` has 15 orders of copies, starts, `init add`, `member add` and an upgrade. It failed without the fix.
- **Cost:** One field in the Raft log. After a failed `member add`, a copy of the directory waits for that name, as after `init add`.
