# A backlog beyond the pending queues stops the ledger, also after the storm

- **Status:** fixed for the current libraries. Those of 1716145b ignore the notices
- **Found by:** An independent tester, a model.
- **Symptom:** 36,000 revocations arrived in 60 s on a link of 10 Mbit/s. Once about 13,500 waited, almost none was acknowledged, and none for 150 s after the last arrival.
- **Cause:** Full queues evict connections, their clients dial again, and that traffic fills the link until Raft loses its leader.
- **Fix:** A full queue tells each client when to return, and a queued client opens no second connection. Lost packets slow a write, and their retransmissions end after 6 s. The first of these alone passed the case, and still collapsed after a leader crash: see [the design](../decisions/bounded-retries.md).
  At `dade5696` the case acknowledged 9,609 of 36,000, and now all.
- **Test:** `client/overload_test.go`, `retry_schedule_test.go`, `ordinary_linux_test.go`, `test_overload.py`, and `benchmarks/overload-ledger --link-mbit 10 --rate 660`.
- **Cost:** In a backlog, a write may wait up to 8 s at a replica that is then paused, and may sleep after the backlog has drained.
- **Expected failure:** None. Only a benchmark at full size shows a backlog of earlier libraries, or [one on disks with 500 ms per fsync](../decisions/bounded-retries.md#the-disk).
