# A failed checkpoint ended a serving majority

- **Status:** partly fixed. A compaction of the damaged table still stops the sender, as in 1716145b.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A member needed a snapshot. A leader with a damaged MANIFEST exited and rejoined empty beside a dead voter, and two such voters did so within 2 s. No majority remained. With read-only `snapshots/`, the voters exited 37 times in 45 s.
- **Cause:** [A fix](damaged-manifest-blocks-snapshots.md) stopped the store at every failed checkpoint, without asking whether the cluster could continue. A damaged table in a snapshot already did the same.
- **Fix:** Both are latent damage, like that of the scrub. An error of the destination only passes the leadership on.
- **Test:** `TestFailureOfTheSnapshotDirectoryIsNeitherFatalNorDamage`, `TestSenderWithADamagedManifestReportsLatentDamage` and `TestSenderOfSnapshotFindsItsDamagedBlock`. The tester's three scripts had no exit, and revocations took at most 0.04 s (one run each).
- **Cost:** While every current voter is damaged, the member gets no snapshot, and `status` exits with 1. An I/O error of the database's own read still stops the process at once.
- **Failed attempt:** The first fix still stopped the store if the checkpoint did not open, as with a damaged OPTIONS file or a truncated table. A second tester, a model, found that. It is now latent damage too, also in an export.
  The tester's script passes for both (three runs in all). See `TestSenderWhoseCheckpointDoesNotOpenReportsLatentDamage`, and `TestReplicaWithADamagedCheckpointServesUntilTheOthersAreAMajority` for the replica's part.
- **Remainder:** A snapshot flushes the store, which can start a compaction of the damaged table. That stops the sender at once, even if the majority needs it: the tester saw it in 6 of 8 runs with damaged tables.
  Pebble reports it through the listener that also reports a read's damage, and repeats a failed compaction without end, so ignoring it is no fix.
- **Expected failure:** `TestKnownBugReadOfADamagedTableStopsTheSenderOfASnapshot`, which reaches that listener by a read.
