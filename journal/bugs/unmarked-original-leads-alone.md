# An original that `member add` cannot mark leads alone

- **Status:** open only on loopback, and for the single replica of an earlier release
- **Found by:** a model, from the code, while it fixed [another trigger](restarted-original-leads-alone.md).
- **Symptom:** A single replica ran outside the cluster directory, moved to a copy, and grew to three voters. Started while the other two were paused, the original acknowledged a revocation at position 2. The majority gave that position to another write. With the other two running, the original rejoined them in 3 of 3 runs, and they had each of its first 100 acknowledged writes.
- **Cause:** `member add` marks only the directories in its cluster directory. By the code, an original is also unprotected if its copy first started under an earlier release, and then promoted learners that both logs had.
- **Fix:** None is sound. Compare two histories. In one, a single voter stops and restarts. It is a majority, so it must accept writes. In the other, a copy serves in between, and no message reaches the original. The original reads the same files and receives the same messages in both, so it acts alike. Likewise, the copy and `member add` cannot tell a stopped original from a destroyed one. Rejected on paper:
  - Waiting for peers at each start only delays the error, because a partition can outlast any timeout.
  - Refusing to serve or grow from a copy until its original is marked stops a cluster whose first machine is gone. A flag that overrides the refusal restores the bug.
  - A witness, such as an aggregator or an object store, is a second voter. Its outage would stop the writes of a reachable majority.

  So `init`, `restore`, `member add` and `member remove` keep a single voter on loopback. Only `restore` moves its ledger to other machines, and fences the original. `TestSingleVoterLeavesLoopbackOnlyThroughARestore` tests that.
  Whoever still copies a single voter's directory must delete the original's `data/`.
- **Test:** `test/knownbugs/unmarked_original_leads_alone.py` is expected to fail. Its control, whose original is in the cluster directory, passes.
- **Cost:** None.
