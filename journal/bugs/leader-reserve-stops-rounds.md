# The leader's full disk stopped a study

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** No round opened after an aborted one.
- **Cause:** The check included the local disk, and aggregators call only the leader.
- **Fix:** An aggregator's command depends only on a majority's disks.
- **Test:** `TestRoundsOpenAfterAnAbortWhileOnlyTheLeaderIsAtItsReserve`. It fails without the fix. It needs the privilege to mount.
- **Cost:** None.
