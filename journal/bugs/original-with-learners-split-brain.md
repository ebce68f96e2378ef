# An original whose log has the later members as learners elects itself

- **Status:** open
- **Found by:** the tester of the fix of [another trigger](original-in-place-split-brain.md), a model.
- **Symptom:** A single replica runs in place through `member add`, and its node directory is then copied to its machine. The new members become voters. If an operator later starts the original while nothing reaches it, it leads alone, and acknowledges a revocation that the majority never has.
- **Cause:** Nothing writes to the original after the copy. Its files and their metadata equal those of a single voter that restarts after `member add`, which is a majority and must serve. To the replica this is a volume snapshot, so no rule at its start can separate the two.
- **Fix:** None. Tried: a single voter waits for its learners at every start. Then `member add` of a replica that does not run, followed by a restart, stops all writes, including revocations and the `member remove` that would end the wait.
  `TestOriginalThatHasRunWaitsForAdmittedMembers` failed, and so did this case's set-up, because the moved replica never served. That attempt was undone.
  Not tried: `member add` waits for the promotion and records it in the cluster directory, and nothing else promotes. That would change the documented procedure.
  The same rollback of `data/` alone leaves evidence, and [is fixed](old-data-with-learners-split-brain.md). `docs/recovery.md` says to delete the original's `data/`.
- **Test:** `test/knownbugs/original_with_learners_split_brain.py` fails.
- **Cost:** None.
