# After a short spike, duplicate commits keep the ledger overloaded

- **Status:** open. Its case failed on 1716145b, and was not run on cluster version 4. No fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With 300 ms between the replicas and 1,900 revocations a second, a spike of 3 s raised the median latency from 0.6 s to several seconds, for as long as the load lasted.
- **Cause:** The leader's queue outlasts the client's delay before a second attempt, and both copies take a slot of the log. 13 to 51% of the applied commands were repetitions.
- **Test:** None yet.
