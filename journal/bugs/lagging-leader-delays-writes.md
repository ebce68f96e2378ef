# A new leader with a long apply lag answered nothing until it had caught up

- **Status:** fixed
- **Found by:** a model, from the code. It was not reproduced with processes.
- **Cause:** Elections compare only logs. A leader steps aside if it applies nothing for 2 s while another voter is ahead, but entries of earlier terms counted as progress.
- **Fix:** Only an entry of its own term counts. [The lag is also bounded](unapplied-log-exhausts-memory.md).
- **Test:** `TestBacklogOfEarlierTermsIsNoProgressOfALeader` failed without the fix. `TestLeaderWithALongApplyLagPassesTheLeadershipOn` also passes without it, because the simulation applies a backlog in one task.
