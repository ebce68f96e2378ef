# An aggregator that left service for its disk lost acknowledged updates

- **Status:** fixed, by undoing the [fix for a stalled spill file](stalled-spill-file-stops-study.md), whose bug only delays a study
- **Found by:** An independent tester, a model.
- **Symptom:** With `pwrite` blocked for 60 s on the only aggregator, or on all three, a study whose updates were in memory published nothing, and its open round was aborted with 12 acknowledged updates. With writes of 0.3 or 0.45 s, 3 of 8 runs aborted a round. With two of three disks stalled for 36 to 40 s, one of 14 stalls lost 4 updates.
- **Cause:** A blocked operation made the view stale, which stops every study, whether or not another aggregator can take over. A collection that waited behind slow uploads also counted as blocked, so coordinators replaced each other until the deadline.
- **Fix:** A blocked operation only fails `/readyz` and is logged.
- **Test:** `TestBlockedOperationFailsReadinessAndStopsNoOtherStudy` replaces the test that required the stale view.
- **Cost:** A coordinator's stalled spill file stops the study that spills again.
