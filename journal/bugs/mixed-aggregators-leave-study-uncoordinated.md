# Some studies had no coordinator during a rolling upgrade

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With aggregators of two releases, a drain never ended, and some studies opened no round.
- **Cause:** 1f132b5 chooses a coordinator by the study's ID, and the new code by rendezvous hashing, so two aggregators could choose each other.
- **Fix:** While an aggregator of an earlier release is ready, all choose as it does. A fallback after a timeout was rejected unbuilt: it would delay failover, and two aggregators could still both choose themselves.
- **Test:** `TestAggregatorsOfMixedReleasesAgreeOnEachCoordinator`, which fails without the fix.
- **Cost:** Until the upgrade ends, broken links between aggregators and failures in single studies do not affect the choice.
- **Later:** the code for aggregators of 1f132b5 and its unit test were deleted with [mirrors](../decisions/mirrors.md). A rolling upgrade now starts from 1716145b.
