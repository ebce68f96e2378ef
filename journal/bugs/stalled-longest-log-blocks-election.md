# Restarted replicas elected nobody while a stalled one had a longer log

- **Status:** fixed
- **Found by:** a tester, a model, and by `TestRandomFaultsBesideSlowDisks`.
- **Symptom:** No revocation was acknowledged in 60 s, with two of three replicas healthy. It now takes under 1 s.
- **Cause:** A cold start votes only for the best reachable log, and its stalled holder cannot campaign.
- **Fix:** During a slow write, a probe leaves out the entries beyond the commit index that the replica has not synced, or that it proposed itself as the leader. Neither kind is evidence that another replica has forgotten an acknowledged write.
- **Test:** `TestEntryThatOnlyAStalledLeaderHasInMemoryBlocksNoElection` and `TestEntryThatOnlyAStalledLeaderHasSyncedBlocksNoElection` failed without the fix.
- **Cost:** None measured. A stalled follower that has synced more than all others needed [another fix](stalled-follower-with-longest-log.md).
