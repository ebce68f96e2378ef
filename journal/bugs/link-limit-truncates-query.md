# A link's limit truncated a query without notice

- **Status:** partly fixed
- **Found by:** a tester, a model.
- **Symptom:** 20 s after a saturated link was free again, `study statistics` of a paused study covered 78 to 193 devices of a cohort of 200. On the saturated link, queries covered 33 to 35, or aborted.
- **Cause:** The meter's limit ends only 30 s after the last congestion, and rises only while it is in use. The planned capacity applied to queries too.
  [An earlier fix](stale-cohort-limit-truncates-query.md) exempted them only from the coordinator's limit.
- **Fix:** A query's plan has the full cohort. Its opening ends a link's limit that has had no congestion for 5 s. The waiting command prints a warning if the aggregators report a reduced capacity.
- **Result:** On real processes, the query after 20 s covered 201 devices in two of two runs. On the saturated link, three of three queries aborted, and two had the warning.
- **What remains:** Current congestion and yielding to consent writes still refuse a query's devices, so that revocations pass. The stored result does not record that.
  A study that withholds its counts gets no warning, because the reported capacity depends on them.
- **Test:** `TestStaleLinkLimitDoesNotTruncateAQuery` and `TestPlannedCapacityDoesNotTruncateAQuery` fail without the fix. `TestKnownBugCongestedLinkTruncatesAQuery` shows the remainder. No test covers the warning.
- **Cost:** If the link is still narrow, a query saturates it for its round, and aborts more often. That includes the query with which a private study starts. The effect on revocations was not measured.
