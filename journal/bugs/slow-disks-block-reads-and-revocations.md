# Slow disks blocked audits, grants and revocations by name

- **Status:** fixed
- **Found by:** the tester of the ledger time fix, a model.
- **Symptom:** With 3 s per fsync, writes committed, but commands that first read failed after 37 s. No release had this bug.
- **Cause:** Since [reads report committed time](ledger-time-decreases-across-replicas.md), each waited for a new commit. Clients abandoned it at their attempt timeout, and the retry needed another.
- **Fix:** A read waits at most 0.5 s, counted from the proposal of the pending entry, and then reports the committed time, which never decreases. Statements (`commits_time`) still wait for their commit.
- **Test:** `TestReadsDoNotWaitForSlowTimeCommit` failed without the deadline.
- **Cost:** While commits take over 0.5 s, the reported time lags by up to 5 s plus the pending commits, and an audit shows an expiry that much later. Rounds use the time of their own entries.
