# A stolen directory of a ledger or gateway can forge the log archive

- **Status:** a documented limit, outside the trust model, in which servers do not lie and the operator protects their disks
- **Found by:** a tester, who is a model.
- **Symptom:** With `archive-key.pem` and write access to the store, a thief can replace records and heartbeats, and `restore` accepts them. The directory has the bucket's access key too, and `node revoke` ends neither.
- **Cause:** One leader must be able to write the archive with what its directory holds. A copy of that directory can compute whatever the leader can, so no tag or signature of a single node tells them apart.
- **Fix:** The manual's steps after a theft omitted the archive. They now replace its access key and run `archive verify`, which compares its Merkle root with the ledger's. `restore` prints the assumption, and asks the operator to confirm it.

  | Option | Why not |
  | --- | --- |
  | A key for each node, which `node revoke` ends | The revocation is in the log that the thief rewrites, and the node's earlier objects must stay valid. Replacing the access key has the same effect. |
  | Signatures of a majority on each batch | It would stop a thief with one directory, for a further round trip in every write. That thief can also lie as a voter, which Raft does not tolerate. |
- **Test:** `TestKnownBugArchiveRolledBackByUnseenWritesIsComplete` requires the printed assumption.
