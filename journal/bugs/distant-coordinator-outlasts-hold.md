# During revocations, a distant coordinator kept its study and aborted every round

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** with a round trip of 500 ms at the coordinator and 15 revocations per second, no version in 130 s. With that aggregator killed, there were 12.
- **Cause:** each retry outlasted the hold, and a rejected attempt never counted as a failure of the coordinator.
- **Fix:** it declines the study after three rejected attempts, 8 s, and four times the first attempt's duration. It keeps trying until a successor takes over. The case then had 9 versions.
- **Test:** `TestCoordinatorWhoseRetriesOutlastTheHoldGivesUpTheStudy`, which fails without the fix.
- **Cost:** the study returns after four rounds, and at least a minute, and that round is late again. If [all coordinators are slow](slow-retry-starves-publication.md), each repeats the first attempt in vain.
