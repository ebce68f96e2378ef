# `status` exits with 0 beside an isolated replica

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A replica that was cut off from the other nodes, and lacked 10 versions, was reported as recovered. The manual then allows the next disk replacement. `member safe-to-stop` does refuse.
- **Cause:** `status` accepts a serving replica without a leader, and compares no positions. A replica counts missing history against its own stale state.
- **Test:** `test/knownbugs/status_reports_isolated_replica_as_recovered.py`, an expected failure.
