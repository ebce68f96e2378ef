# A restored replica served from the old cluster's data directory

- **Status:** fixed
- **Found by:** an independent tester of the operator's tools, a model.
- **Symptom:** After a restore, each machine got its new node directory, but kept its old `--data` volume. All replicas served, and `status` exited with 0.
  An acknowledged revocation that was not yet flushed was gone, and its mandate active. No restore was recorded, and no later backup could be restored.
- **Cause:** The data directory named no cluster. The replay took the cluster ID from `cluster.json`, and rejected every signed write in the log. All replicas agreed on that.
- **Fix:** The Raft log's identity has the cluster ID, from `restore` or from the first start. With another ID the replica exits, names both, and changes no file. It does not quarantine, because the data is intact.
  The ID is in the log, and not in a file of its own, so that it cannot be copied apart from the entries.
  A log of an earlier release gets the ID only if its content agrees: no signed write in it names another cluster, and its last restore record created this cluster.
  Every start also checks the signed writes that it is about to replay.
- **Rejected:** Halting at every signed write that fails to parse. A proposer checks only the cluster and the signature, so a patient can log a device revocation without `signer_key`, and would stop every replica.
- **Remainder:** An earlier release's directory whose retained log has no signed write is accepted by a new cluster from `init`. It names its cluster only in older records.
- **Test:** `TestDirectoryOfAnotherClusterIsRefusedAndKept`, `TestFirstStartStoresTheClusterID` and `TestEarlierReleaseWithoutLoggedWritesNeedsItsRestoreRecord`.
- **Cost:** One field in the log, which earlier releases ignore. A start decodes the entries that it replays twice, and the first start after an upgrade decodes the retained log.
