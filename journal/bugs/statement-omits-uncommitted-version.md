# A live statement omitted a version that was still being committed

- **Status:** fixed
- **Found by:** the independent tester that checked a record of clients' requests, a model.
- **Symptom:** Consecutive statements with `--to` at the current time left versions unpaid.
- **Cause:** The statement took the replica's running clock as the end of its source, but an entry gets its time before it is committed.
- **Fix:** `GetClusterInfo` with `commits_time` commits an entry without commands, and returns the applied ledger time. Times never decrease, so every earlier version is then readable.
  The applied time alone was rejected on paper: an idle ledger would never cover its last version. The client treats a replica that ignores the field as unavailable.
- **Test:** `TestCommittedTimeIsCurrentInAnIdleLedger` and `TestCommitTimeAdvancesTheStateWithoutARecord`.
  The first fails if the replica ignores `commits_time`.
  An idle leader stores its time every 5 s, so both passed without the commit. The second test and `TestEachRequestWithCommitsTimeAppliesAnEntry` now require an entry for each call, and fail without it.
- **Cost:** A live statement takes 50 ms and one commit longer, and needs an upgraded replica. Callers can cause at most 20 empty entries a second on each replica.
