# A complete restore had a study without any model

- **Status:** fixed by undoing c62b286f, the [change that caused it](revocations-wait-behind-archived-models.md). No release had it.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** All replicas were lost during the archive's upload of a new study's initial model of 80,305 parameters. After the restore, `study create` failed with `already_exists`, and `model get` and `study rollback` with `data_loss`, in 2 of 2 runs.
- **Cause:** The initial model followed its record like any other large model. The documented remedy was a rollback, but version 0 has no predecessor.
- **Fix:** A model precedes its record again, so the restored ledger lacks the unacknowledged study, and its creation can be repeated.
- **Test:** The tester's script. No test in the repository has these steps.
- **Cost:** Revocations wait behind the upload of a model again.
