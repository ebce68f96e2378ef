# `verify` accepted a revoked grant that was recorded again

- **Status:** fixed
- **Found by:** the independent tester of the auditor's tools, a model.
- **Symptom:** After a forged restore to another cluster ID and one back, a repeated grant verified.
- **Cause:** The replay adopted any ID from a restore.
- **Fix:** A restore must lead to an ID that `cluster.json` lists and that the ledger has not had. A repeated key authorization is refused too.
- **Test:** `TestReplayRefusesRestoreToUnlistedOrEarlierCluster` and `TestReplayRefusesRepeatedKeyAuthorization` failed without the fix.
- **Cost:** None.
