# An original whose log has the later members as learners elected itself

- **Status:** fixed
- **Found by:** the tester of the fix of [another trigger](original-in-place-split-brain.md), a model.
- **Symptom:** A single replica ran in place through `member add`, and its node directory was then copied to its machine. The new members became voters. Started later while nothing reached it, the original led alone, and acknowledged a revocation that the majority never had.
- **Cause:** The copy promoted learners without any write to the original. Its files equalled those of a single voter that restarts after `member add`, which is a majority and must serve.
- **Fix:** A single voter that starts from a copy removes its learners, in the entry that commits its incarnation. It grows only by another `member add`, which first stores each voter's incarnation in that voter's `members.json` in the cluster directory. A single voter that [never had that incarnation](restarted-original-leads-alone.md) waits for a leader.
  The incarnation replaces `admitted_names`. With both, a copy that was killed just after it removed a learner took that removal for a rollback, and waited.
  Tried earlier: a single voter waits for its learners at every start. Then `member add` of a replica that does not run, followed by a restart, stopped all writes.
  One limit remains: nothing can mark an original outside the cluster directory in which `member add` runs.
- **Test:** `TestOriginalWithLearnersIsSupersededBeforeTheirPromotion` failed without the fix. `TestCopyOfSingleVoterPromotesOnlyLearnersThatItAdmitted` covers a running learner. The tester's case passes once it repeats `member add`.
- **Cost:** After a single voter is moved, `member add` must be repeated for each replica that does not vote yet.
