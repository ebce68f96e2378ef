# A backlog beyond the pending queues stops the ledger, also after the storm

- **Status:** open. Its case failed on 1716145b, and was not run on cluster version 4. No fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** 36,000 revocations arrived in 60 s on a link of 10 Mbit/s. Once about 13,500 waited, almost none was acknowledged, and none for 150 s after the last arrival.
- **Cause:** Full queues evict connections, their clients dial again, and that traffic fills the link until Raft loses its leader.
- **Test:** None yet.
