# Of two faulty record counts, only the far higher one is left out

- **Status:** fixed
- **Found by:** the model that fixed [honest-counts-left-out-of-statistics](honest-counts-left-out-of-statistics.md). It was never released.
- **Symptom:** beside nine counts of 10 and one of 10⁹, a count of 10⁶ was kept, and had 99.99% of the remaining records.
- **Cause:** it was compared with a total that included the higher outlier.
- **Fix:** a count above 64 times the sum of all typical ones is compared with the total without the higher outliers. Lower counts are still compared with the whole total.
- **Test:** `TestAnswerWithADominantRecordCountIsAnOutlier`, which fails without the fix.
- **Cost:** an honest count of that size is left out too, but only from a result that already reports an outlier.
