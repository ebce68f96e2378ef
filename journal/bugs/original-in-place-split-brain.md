# The workstation's original elected itself after the cluster grew

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model.
- **Symptom:** Moved or started in place, it led alone and acknowledged writes that the majority never had.
- **Cause:** Only a directory that was recognized as a copy waited for `added_names`. An original keeps its inodes.
- **Fix:** A directory that has never run waits for them too. One that has run looks like a replica that restarts after `init add`, so `member add` also writes `admitted_names` into the cluster directory. A single voter whose log lacks such a member counts as rolled back. The fix of [one more trigger](original-with-learners-split-brain.md) replaced that key with the incarnation.
- **Test:** `TestUnusedOriginalWaitsForLaterMembers` and `TestOriginalThatHasRunWaitsForAdmittedMembers` failed without the fix.
- **Cost:** If `init add ledger` precedes a cluster's first start, that start waits for the added replica. `members.json` has a new key.
