# A heartbeat at a follower showed a position beyond the archive

- **Status:** fixed
- **Found by:** a tester, who is a model.
- **Symptom:** Under concurrent writes, an aggregator learned position 25 while the archive ended at 21, in three of three runs of 3 s. If the disks are lost then, `restore` takes that as a contradiction, and suspends every mandate although nothing acknowledged is missing.
- **Cause:** The response had the leader's position, but the follower waited for the archive to have its own, which only has to reach the read index.
- **Fix:** The replica lowers the position to its own, which is as linearizable, and the server waits for the position in the response.
- **Test:** `TestHeartbeatAtAFollowerShowsNoUnarchivedPositionOfTheLeader`.
