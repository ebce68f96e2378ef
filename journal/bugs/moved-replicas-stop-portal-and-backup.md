# After the replicas had moved in turn, backups and a restarted portal failed

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** the portal answered 503 after its next restart, and `backup` said "The cluster is not running".
- **Cause:** neither stored the server list that it had learned.
- **Fix:** `backup` keeps it in the backup's file `servers`, and the portal in the user's cache directory, which its systemd unit now provides.
- **Test:** `TestClientsFollowServersThatMoveInTurn`.
  It fails if neither stores the list.
- **Cost:** the new unit must be installed. A backup that does not run between two moves still needs the new `cluster.json`.
