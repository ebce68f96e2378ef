# A lost model and a removed replica prevented backups

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Each run exited with 1. At 03b5111, `safe-to-stop` failed instead.
- **Cause:** The backup needed `data_loss` from every listed server, and lost history counted as history in transit.
- **Fix:** Since 03b5111 one such answer suffices. A replica that lacks only lost history now counts as complete.
- **Test:** `TestLostModelBlocksNeitherAStopNorARemovalNorABackup`. It fails if lost history counts as missing.
- **Cost:** None.
- **The case's set-up:** `backup extend` is gone. A copy that names the survivors as sources of `restore` passes. The tests above replace the case, as checked by another tester, a model.
