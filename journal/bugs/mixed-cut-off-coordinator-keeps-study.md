# In a rolling upgrade, a coordinator that could not call its peers kept its study

- **Status:** fixed
- **Found by:** An independent tester, a model. A regression of the fix for `uncollectable-aggregator-keeps-quota`.
- **Symptom:** An upgraded coordinator resigned once, reacquired the study after 15 s, and aborted 3 or 4 rounds.
- **Cause:** It counted unreachable peers as not ready, so they caused no further resignation. Aggregators of 1f132b5 ignore `unreachable_peers`: they kept accepting updates, and the choice of coordinators must ignore it too while one is ready.
- **Fix:** An aggregator sets `declines_coordination`, which every release reads, for as long as it reports a ready peer of an earlier release as unreachable or slow.
- **Test:** `TestAggregatorCutOffFromAnEarlierReleaseDeclinesCoordination`, which fails without the fix.
- **Cost:** While releases are mixed, one such link moves all of that aggregator's studies.
- **Later:** the code for aggregators of 1f132b5 and its unit test were deleted with [mirrors](../decisions/mirrors.md). A rolling upgrade now starts from 1716145b.
