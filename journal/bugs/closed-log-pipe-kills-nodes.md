# Nodes die of SIGPIPE after their log collector exits

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** After the readers of their standard error had closed, two replicas and the aggregator ended at their next log call, and a revocation failed. The systemd units restart them.
- **Cause:** Go raises SIGPIPE for a write to descriptor 2, and the serving commands do not ignore it.
- **Test:** `test/knownbugs/closed_log_pipe_kills_nodes.py`, an expected failure.
