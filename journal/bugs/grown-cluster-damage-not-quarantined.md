# The first replica of a grown cluster never recovered from damage

- **Status:** fixed
- **Found by:** the independent tester of the ledger, a model.
- **Symptom:** It exited at every start. Conversely, the last replica of a shrunken cluster set the only copy aside.
- **Cause:** The node's original `cluster.json` decided whether it had peers.
- **Fix:** The voters in [`members.json`](old-copy-single-member-split-brain.md) decide, and the seeds only until the replica has served.
- **Test:** `TestQuarantineFollowsTheMembership` failed without the fix.
- **Cost:** One file write for each change of the voters.
