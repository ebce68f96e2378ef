# One damaged bit in the leader's MANIFEST blocked every snapshot

- **Status:** passes on this code
- **Found by:** An independent tester, a model.
- **Symptom:** On 1716145b, the leader failed to create a snapshot twice a second and kept leading, so a lagging follower never caught up.
- **Cause:** `CreateCheckpoint` did not classify its error as damage. The follower now catches up. Which change did that was not traced; the [scrub](live-state-never-scrubbed.md) now reads the MANIFEST.
- **Test:** Only the case.
