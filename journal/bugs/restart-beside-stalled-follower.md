# A restarted follower never rejoined beside a follower that could not append

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** No write was acknowledged for 49 s, although two of three replicas ran with intact disks.
- **Cause:** A restarted replica stays out of Raft until a leader commits its incarnation without it, or until there is no leader. Heartbeat responses need no disk, so a leader that could not commit never stepped down.
- **Fix:** A recovering voter reports `ready_for_election` if it has no evidence of a rollback and the cold start check would admit it. A leader that then commits nothing for 1 s steps down. The rollback check is unchanged, so an old copy still waits, as it does beside a dead follower. The first attempt left `max_position` out of the probes of replicas with a leader, so an aggregator's known position would have blocked the report. A replica that has applied none of its pending entries for 10 s is now not ready, `status` says so, and its waiting calls get `unavailable`.
- **Test:** `TestFollowerRestartsBesideFollowersThatCannotAppend` (stalled disk, refused snapshot) and `TestRandomFaultsBesideSlowDisks` failed without the fix. The last keeps a minority of disks slow or stalled under crashes, pauses and partitions, and requires progress. `TestOldCopyBesideStalledFollowerDoesNotCountTowardMajority` guards the rollback check.
- **Cost:** A follower's restart causes an election if the other voters need more than 1 s to commit. Two probe fields, which earlier releases ignore.
