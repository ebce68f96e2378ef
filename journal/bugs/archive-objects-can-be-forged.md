# The public key sufficed to forge the log archive

- **Status:** fixed
- **Found by:** a tester, who is a model.
- **Symptom:** An auditor with write access to the bucket could replace records and heartbeats, and `restore` would call that log complete. `backup create` into the archive's directory also turned the archive into a backup.
- **Cause:** HPKE's base mode authenticates nobody, and every auditor gets the public key for backups. Only the presence of an index file told a backup from an archive.
- **Fix:** Each object of an archive has an HMAC under a key that derives from the root file and the cluster ID, and that only ledgers and gateways hold. Backups have none, say so in `format`, and are never attached. A complete restore compares the merged records with the authenticated Merkle root. Signing with node certificates was rejected: a new cluster has no statement that links its authority to the root. A stolen node directory can still forge, together with the bucket's access key.
- **Test:** The cases `objects without the writer key` and `a backup is never attached` in `logarchive`, `TestAuditorGetsNoWriterKey`, `TestCompleteRestoreRequiresTheArchivedMerkleRoot`.
