# A restarted coordinator granted a round's whole cohort again

- **Status:** fixed
- **Found by:** CI on a loaded machine.
- **Symptom:** after a restart of all aggregators within a second, a round selected 125 devices for a cohort of 100, with or without their disks.
- **Cause:** the coordinator's view preceded the reply to its first heartbeat. Its recount then asked an empty list of aggregators, and counted as complete. An aggregator with an empty disk and no view also denied having lost state.
- **Fix:** a coordinator grants no quota of an inherited round until its presence lists it. An aggregator without saved state reports lost state until it has a view.
- **Test:** `TestRestartedCoordinatorGrantsNoQuotaBeforeItsFirstHeartbeat` and `TestAggregatorWithoutSavedStateOrAViewReportsLostState` fail without the fix. `TestRestartOfAllAggregatorsDoesNotEnlargeTheCohort` failed intermittently in a build that delays the first heartbeat by 400 ms, and passes there with the fix.
- **Cost:** quota requests wait up to 200 ms for that heartbeat. After that, the device gets `unavailable` and retries.
