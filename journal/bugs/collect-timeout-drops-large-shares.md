# A large model never published on a 100 Mbit/s link between aggregators

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Every upload was accepted, and every round was aborted with too few contributors.
- **Cause:** A collection had a fixed duration, which assumed 40 MB/s, and no time to subtract capped or omitted updates.
- **Fix:** The timeout now measures lack of progress, and grows with the updates to subtract and the values of statistics. A transfer ends 5 s before the publication deadline, and the coordinator then publishes what it has.
- **Test:** `TestCollectionEndsOnlyWithoutProgressOrAtItsDeadline`, which fails without the fix, and `TestTimeoutAllowsForTheUpdatesThatAnAggregatorSubtracts`.
- **Cost:** A slow link now delays a publication, up to its deadline.
