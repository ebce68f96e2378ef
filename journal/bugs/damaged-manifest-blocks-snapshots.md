# One damaged bit in the leader's MANIFEST blocked every snapshot

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** On 1716145b, the leader failed to create a snapshot twice a second and kept leading, so a lagging follower never caught up.
- **Cause:** `CreateCheckpoint` did not classify its error as damage. The [scrub](live-state-never-scrubbed.md) later found such damage, but only at the end of a pass. A deleted OPTIONS file still blocked snapshots for the 100 s that were observed.
- **Fix:** A failed checkpoint stops the process, unless a resource is exhausted. The next start repairs the files or sets them aside.
- **Test:** `TestSenderWithADamagedManifestStops` and `TestSenderWithoutItsOptionsFileStopsAndRecoversAtItsRestart` failed without the fix. The case passes.
- **Cost:** A replica also exits if a backup cannot create its checkpoint in `snapshots/`, as with wrong permissions.
