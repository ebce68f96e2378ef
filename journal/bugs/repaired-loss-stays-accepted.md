# After an accepted loss was repaired, `member remove` removed the last copy

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Two replicas lost repaired segments again, and the third, which was down, was removed without `--accept-loss`.
- **Cause:** An acceptance replaces the answer of a member that is down, and nothing ended it.
- **Fix:** A replica that has verified its copy of accepted history commits a `HistoryLoss` with `repaired`. It does so before it answers `RepairHistory`, and checks every 2 s for copies that returned otherwise. The repair of one model leaves the others of its block accepted. That alone failed 5 of the first repeated runs: a restarting replica counted a segment as lost before it had applied the repair again. So a report of a loss also ends with the acceptance under which it was made.
- **Test:** `TestRepairedHistoryIsProtectedAgainAfterAnAcceptedLoss` and both `TestAcceptedLossNeedsTheAnswersOfHalfOfThePeers`, which fail without the fix. `TestRepairEndsTheAcceptanceOfOnlyItsItems` and `TestIntactCopyEndsAnAcceptedLossWithoutARepairCall` need the new field.
- **Cost:** A field in a command of cluster version 3, one in the progress file of the model store, and at least one record for each accepted file that is repaired.

## A file that returned only to the bucket

- **Status:** fixed
- **Cause:** The check every 2 s read only the local disk, where a file older than `local_days` never returns.
- **Fix:** It also reads the object of such a file, and an intact one ends the acceptance.
- **Test:** `TestModelInTheBucketEndsItsAcceptedLoss` and `TestSegmentInTheBucketEndsItsAcceptedLoss`.
- **Cost:** One download of each such file by each replica.
