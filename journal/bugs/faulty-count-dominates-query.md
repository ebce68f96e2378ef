# One device determines a query's result through its record count

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** nine devices reported 0.8 for 10 records and one 0 for 1,000,000, which gave 0.00007. It is now 0.8.
- **Cause:** the count is part of an answer's vector, so the cap on weights did not apply.
- **Fix:** without `--max-records`, an answer is an outlier if its count exceeds both 64 times the median and `max_weight_share` of the total. The result says how many were left out. Rejected: scaling the answer down, which would make exact counts and moments fractional; and the weights' ratio of 3, which would leave out ordinary devices.
- **Test:** `TestShareHasTheUnlimitedRecordCountsAndTheImpossibleAnswers` and `TestAnswerWithADominantRecordCountIsAnOutlier`.
  Both fail if aggregators neither report nor read record counts.
- **Cost:** an honest device with that many records is neither included nor paid. A false count of up to 64 times the median still counts in full, and can outweigh a small cohort. Answers at an aggregator of 1f132b5 are not checked.
