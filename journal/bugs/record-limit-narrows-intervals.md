# `--max-records` narrowed the intervals of correlated records

- **Status:** fixed
- **Found by:** a model that tested the results, with `study simulate`.
- **Symptom:** with four equal rows for each of 3,000 patients and `--max-records 4`, 95% intervals of odds ratios had a coverage of 78% in 60 studies. With the default limit of 1 it was 91% in 40.
- **Cause:** under a record limit the vector has no outer product of the score, so the records counted as independent. Survival curves did the same.
- **Fix:** the sampling variance is multiplied by the limit. The same 60 studies have 92.5%, and standard errors within 12% of the estimates' deviation.
- **Test:** `TestRepeatedRecordsUnderARecordLimitDoNotNarrowTheIntervals`.
- **Cost:** for independent records, a limit of N makes the sampling part of an interval √N times too wide.
