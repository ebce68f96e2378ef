# A cold start waited for a stalled follower that had synced the longest log

- **Status:** partly fixed
- **Found by:** a model, from the code, while it fixed [the same wait for a leader](stalled-longest-log-blocks-election.md).
- **Symptom:** In the simulation, a healthy majority acknowledged no write in 10 s, in 8 of 8 runs. It was not reproduced with processes.
- **Cause:** A cold start votes only for the best reachable log, and its holder could not campaign. Ignoring that log would lose a write if its other holder was rolled back.
- **Fix:** The stalled replica sends the further entries from memory, to each voter whose log is a prefix of its own. Such a voter can then win, so the rollback check is unchanged. The wait remains if every other log has a conflicting uncommitted entry.
- **Test:** `TestEntryThatOnlyAStalledFollowerHasSyncedBlocksNoElection` and `TestOldCopyBesideAStalledFollowerLosesNoAcknowledgedWrite` failed without the fix.
- **Cost:** A new field in the replicas' messages, which earlier releases ignore.
- **Expected failure:** `TestKnownBugColdStartWaitsForAStalledFollowerWhoseLogConflictsWithAllOthers` reproduces that wait in the simulation. Stopping the stalled replica ends it, without a lost write.
