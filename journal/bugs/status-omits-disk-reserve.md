# `status` said "copying" for a replica at its disk reserve

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** `status` showed "copying 150 models" while the replica refused to store any, and did not mention disk space.
- **Cause:** `ReplicaStatus` had no field for the reserve.
- **Fix:** It has `disk_reserved`, and the message asks for disk space.
- **Test:** `TestReplicaAtItsReserveCommitsRoundsAndReportsWhyItLacksModels` and `TestMissingHistoryNamesTheDiskReserve`.
  Both fail without the fix.
- **Cost:** One `statfs` per status.
