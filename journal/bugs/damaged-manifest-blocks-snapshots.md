# One damaged bit in the leader's MANIFEST blocked every snapshot

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** On 1716145b, the leader failed to create a snapshot twice a second and kept leading, so a lagging follower never caught up.
- **Cause:** `CreateCheckpoint` did not classify its error as damage. The [scrub](live-state-never-scrubbed.md) later found such damage, but only at the end of a pass. A deleted OPTIONS file still blocked snapshots for the 100 s that were observed.
- **Fix:** A checkpoint that meets a damaged or missing file of the store reports it as the scrub does. The leader passes the leadership on, and exits once the other voters are a majority.
- **Test:** `TestSenderWithADamagedManifestReportsLatentDamage` and `TestSenderWithoutItsOptionsFileReportsLatentDamage`. The case passes.
- **Cost:** A missing OPTIONS file causes a quarantine, although a restart would replace it.
- **Failed attempt:** Stopping the process at every failed checkpoint [ended majorities](failed-checkpoint-ends-majority.md).
