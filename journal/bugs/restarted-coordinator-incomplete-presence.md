# A coordinator that restarted during a ledger outage ended the round without asking the other aggregators

- **Status:** fixed
- **Found by:** a tester, a model, who restarted the coordinator while the ledger had no majority.
- **Symptom:** In 5 of 16 trials, the round was aborted with "0 contributors", or lacked a share, although two aggregators held every update.
- **Cause:** A collection asks the aggregators that the leader lists. A new leader starts with an empty list, and a new process has no earlier one to carry over.
- **Fix:** If both the process and its first leader started after the round opened, the coordinator waits until the leader has listened for 1 s. It waits up to 6 s while an aggregator of the cluster file is missing.
- **What failed:** At first neither wait applied in the last 9 s before the publication deadline, as a second tester showed. They now end 2 s and 5 s before it.
- **What remains:** An aggregator that is missing from the cluster file gets only the 1 s. One that is never listed is not named as a lost share.
- **Cost:** Such a round is 1 s later, or 6 s if a configured aggregator stays down.
- **Test:** `TestAggregatorThatRestartsDuringAnElectionAwaitsTheOthers`.
