# Of two faulty record counts, only the far higher one is left out

- **Status:** fixed
- **Found by:** the model that fixed [honest-counts-left-out-of-statistics](honest-counts-left-out-of-statistics.md). It was never released.
- **Symptom:** beside nine counts of 10 and one of 10⁹, a count of 10⁶ was kept, and had 99.99% of the remaining records.
- **Cause:** it was compared with a total that included the higher outlier.
- **Fix:** a count above 64 times the sum of all typical ones is compared with the total without the higher outliers. A tester, a model, then showed that 10⁹ still masked 5,000, so the total also omits an outlier above 64 times the sum of all lower counts. A smaller outlier stays in the total, by design: the counts alone do not distinguish that case from the honest ones of the earlier bug.
- **Test:** `TestAnswerWithADominantRecordCountIsAnOutlier`, which fails without the fix.
- **Cost:** an honest count that dominates the remaining records can be left out too, but only from a result that already reports an outlier.
