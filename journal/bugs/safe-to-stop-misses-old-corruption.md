# `safe-to-stop` approved the loss of the last intact copy of an older model

- **Status:** fixed
- **Found by:** an independent tester of the ledger, a model.
- **Symptom:** Three old models were damaged on two replicas. `member safe-to-stop` approved the third, and after its disk was replaced the models were lost.
- **Cause:** Every check hashed only the newest 128 MiB of models and of segments.
- **Fix:** A check that `member safe-to-stop`, `member remove` or `node revoke` requests reads every model and segment, the database and the Raft log. The bounded check after a start no longer satisfies such a request.
  That one stays bounded, because a promotion waits for it.
- **Rejected:** Remembering which files were verified, by their size and modification time. A failing disk changes neither.
- **Test:** `TestRequestedCheckReadsEveryModel` and `TestOnlyAFullCheckSatisfiesARequest`.
- **Cost:** These commands take as long as reading a replica's history, which was not measured for large stores. If that exceeds `--timeout`, `safe-to-stop --wait` reads it twice, and the other two refuse until the timeout is raised.
