# A complete restore revived a mandate after a late model had detached the archive

- **Status:** fixed by undoing c62b286f, the [change that caused it](revocations-wait-behind-archived-models.md). No release had it.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The replicas lost their uplink 1.9 s into the slow upload of a model of 80,305 parameters. A revocation was acknowledged 0.4 s later, and all replicas were destroyed.
  Every assumption that `restore --confirm-complete` printed was true, yet the mandate was active afterwards, in 3 of 3 runs.
- **Cause:** A late record stops the heartbeats, but a late model did not. So its detachment could follow a heartbeat that said "attached" at once, while a restore assumes 2 s between them.
- **Fix:** A model precedes its record again, so a late model is a late record.
- **Test:** The tester's script. No test in the repository has these steps.
- **Cost:** Revocations wait behind the upload of a model again.
