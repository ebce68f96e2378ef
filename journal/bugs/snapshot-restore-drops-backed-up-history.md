# After `backup extend`, a restore lost history that the backup held

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Versions 1 to 21 were readable after a restore of the backup, but not once a survivor without the segments of versions 1 to 64 had extended it.
- **Cause:** A restore from a snapshot rebuilt only whole segments, and only those that were due. A second snapshot replaced the first, and a survivor that ended in the gap added no record.
- **Fix:** The restore rebuilds the state before each gap. It takes every complete segment from there, and copies the records, versions and rounds of lost segments into the live database. Each model gets its own file. A backup keeps its earlier snapshots, and a survivor that is behind narrows the gap.
- **Test:** `TestRestoreFromASnapshotKeepsTheHistoryBeforeTheGap`, which fails without the fix, `TestSalvageMakesAllHistoryOfAnEarlierStateReadable` and `TestSurvivorThatEndsInAGapNarrowsIt`. In one run with real processes, three damaged survivors of different ages gave the same readable versions in three orders. No project test restores from two snapshots.
- **Cost:** Proofs and audit pages that need an incomplete segment still fail with `data_loss`, because its hashes and its index also cover the lost records. As after any restore, a lost model keeps its study's later small models out of segments, and so out of the bucket.
