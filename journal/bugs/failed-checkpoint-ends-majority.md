# A failed checkpoint ended a serving majority

- **Status:** fixed. No release had the exit for a checkpoint.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A member needed a snapshot. A leader with a damaged MANIFEST exited and rejoined empty beside a dead voter, and two such voters did so within 2 s. No majority remained. With read-only `snapshots/`, the voters exited 37 times in 45 s.
- **Cause:** [A fix](damaged-manifest-blocks-snapshots.md) stopped the store at every failed checkpoint, without asking whether the cluster could continue. A damaged table in a snapshot already did the same.
- **Fix:** Both are latent damage, like that of the scrub. An error of the destination only passes the leadership on.
- **Test:** `TestFailureOfTheSnapshotDirectoryIsNeitherFatalNorDamage`, `TestSenderWithADamagedManifestReportsLatentDamage` and `TestSenderOfSnapshotFindsItsDamagedBlock`. The tester's three scripts had no exit, and revocations took at most 0.04 s (one run each).
- **Cost:** While every current voter is damaged, the member gets no snapshot, and `status` exits with 1. An I/O error of the database's own read, or damage in the rows of the ledger's head, still stops the process at once.
