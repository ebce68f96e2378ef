# A coordinator whose view lagged granted no quota

- **Status:** fixed
- **Found by:** `TestStudiesPublishWithAnyOneServerSlow/node=1`, which failed with 23 of 150 seeds other than its own.
- **Symptom:** With one replica paused for 150 ms in every 200 ms, a study with rounds of 1 s aborted round after round with no contributor, for more than 8 s.
- **Cause:** The coordinator followed the slow replica. Its view stayed fresh, but showed a round only near or after its close. Until then it refused every request for quota, also those of aggregators with a current view.
  The simulation drops a poll of the consent stream that reaches a paused replica, so its lag exceeds that of a socket. With polls that wait instead, 26 seeds passed, 4 of which had failed.
  A real view may still lag by up to 2 s, and a request waits only 200 ms for it. So the simulation is unchanged.
- **Fix:** A coordinator grants blocks of a round that it has proposed in its epoch, before its view shows it. The request proves that the round is open. A recount and `cohort_full` still wait for the view, because they need the round's coverage and kind.
- **Test:** `TestCoordinatorGrantsQuotaBeforeItsViewShowsTheRound`. Of 150 other seeds of the simulation, [one still fails](../measurements/release-workloads.md#simulations-with-other-seeds).
- **Cost:** None known. The coordinator's own devices still wait for its view.
