# `member remove` removed the only holder of models

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** 22 of 31 models gave `data_loss` after a replica had moved to a new machine.
- **Cause:** A removal checked only the Raft quorum.
- **Fix:** `RemoveMember` needs a majority of the other voters with all history, and the command line first has them check their files. `node revoke` does the same. A dead member cannot answer that it lacks a file, so `--accept-loss` overrides the check.
- **Test:** `TestRemovalNeedsAMajorityOfTheOtherVotersWithAllHistory`. It fails if heads are not counted.
  It also fails without the call of `checkRemoval`.
- **Cost:** A removal is refused while the others copy history. Before cluster version 3, only the command line checks.
