# After `member add`, an upgraded single replica never served again

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** this release's `member add` ran against a single voter of an earlier release. The voter restarted, and was then upgraded. It waited with `has served from another copy`, although no copy existed.
- **Cause:** a regression of [an earlier fix](restarted-original-leads-alone.md), which requires exactly the stored incarnation. An earlier release replaces its incarnation without recording that it had the stored one.
- **Fix:** for a voter that may run an earlier release, the stored incarnation is a lower bound. Restarts only raise a directory's incarnation, so the serving directory always passes. Storing nothing would have left every original unprotected.
- **Test:** `TestAdmissionByAnEarlierReleaseStopsOnlyAnOlderDirectory` failed without the fix.
- **Cost:** while the copy runs an earlier release, an original that has started at least as often as the copy can still [lead alone](unmarked-original-leads-alone.md).
