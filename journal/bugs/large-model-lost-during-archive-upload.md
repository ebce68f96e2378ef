# A large model is lost if every replica is lost during its upload to the log archive

- **Status:** open, as the cost of another fix
- **Found by:** The model that wrote that fix, on real processes.
- **Symptom:** All replicas were destroyed during the upload of a model of 4 MiB, after a later revocation. The restored log was complete, but its head version had no model. Nobody had read that model, and training continued after a rollback.
- **Cause:** A model of at least 65,536 parameters follows its record into the archive, [so that no revocation waits for it](revocations-wait-behind-archived-models.md). A restore must keep that record if a later one was acknowledged.
- **Test:** `TestKnownBugArchiveLacksTheLargeModelOfAListedVersion`, an expected failure, which shows the archive's state and runs no restore.
