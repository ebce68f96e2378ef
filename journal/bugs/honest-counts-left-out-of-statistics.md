# Statistics leave out devices that have only 3% of the records

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** of the counts 1, 1, 1, 1, 1, 70, 70 and 2,000, only 5 records remained. This was never released.
- **Cause:** the fix of [faulty-count-dominates-query](faulty-count-dominates-query.md) subtracted each outlier from the total before it tested the next count.
- **Fix:** each count is compared with the whole total, as documented.
- **Test:** `TestAnswerWithADominantRecordCountIsAnOutlier`, which fails without the fix.
- **Cost:** it caused [faulty-count-masks-another](faulty-count-masks-another.md).
