# Cohorts were short after a pause, a loss of devices or a restart

- **Status:** fixed
- **Found by:** a review of 1f132b5 by a model.
- **Symptom:** A query after a pause got 2,141 of 3,000 devices. With 90% of 8,000 devices offline, a cohort of 300 took eight rounds to fill. A restart of all aggregators left 79 of 300. Phones in the last quarter of a nearly empty round got `cohort_full`.
- **Cause:** Idle pacing ignored attendance, few standby devices were within reach of a long rotation, stopping aggregators left the open round, and selection ended at three quarters of it.
- **Fix:** The rewritten scheduler already had the fixes: a queue of the idle devices that come, more standby in long rotations, a drain that serves the open round, and selection for as long as a phone can finish. A later arrival gets `round_closed`. A query still fills in three quarters of its round, not in half, and the two rounds after a loss of devices may be short.
- **Test:** `TestCohortOfAPausedStudyReachesAnyQuery`, `TestCohortFillsSoonAfterMostDevicesGoOffline`, `TestDrainOfAllAggregatorsServesTheOpenRound`, `TestRestartOfAllAggregatorsDoesNotEnlargeTheCohort` and `TestPhoneIsSelectedLateInARoundIfItCanFinish` pass. Each but the fourth fails without its mechanism. The fourth was not run so, and the measurements were not repeated on real processes.
- **Cost:** Not measured.
