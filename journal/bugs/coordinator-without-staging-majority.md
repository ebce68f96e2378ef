# A coordinator that reached one of three replicas kept its studies

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Its studies published nothing, while `status` showed it as ready.
- **Cause:** Heartbeats need one replica, and staging needs a majority. No failed step made a coordinator resign.
- **Fix:** The keepalives are now probes. An aggregator that cannot reach a majority of the voters declines coordination. After any fetch or staging that keeps failing for 3 s, it declines that one study, so a broken study moves no other.
- **Test:** `TestCoordinatorThatReachesOneReplicaResigns` and `TestCoordinatorThatCannotStageGivesUpOnlyThatStudy`. Both fail without the fix.
- **Cost:** A keepalive per second and node, instead of one in 3 s. The field `AggregatorPresence.declined_study_ids`.
