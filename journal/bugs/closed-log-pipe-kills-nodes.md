# Nodes die of SIGPIPE after their log collector exits

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After the readers of their standard error had closed, two replicas and the aggregator ended at their next log call, and a revocation failed. The systemd units restart them.
- **Cause:** Go raises SIGPIPE for a write to descriptor 2, and the serving commands do not ignore it.
- **Fix:** The serving commands catch SIGPIPE, and [their log queue](blocked-log-pipe-stops-study.md) drops what the pipe refuses. Other commands still end with their pipeline.
- **Test:** `TestServerServesAndStopsWithAFullOrClosedLogPipe` replaces the expected failure. The case and its control pass. All seven kinds of server died before the fix, and none after it.
- **Cost:** None.
