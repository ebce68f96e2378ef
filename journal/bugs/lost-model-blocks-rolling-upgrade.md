# A lost model blocked a rolling upgrade

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** `safe-to-stop` refused the next replica, and `accept-loss` needed the finished upgrade.
- **Cause:** Lost history counted as history in transit.
- **Fix:** A replica that lacks only lost history counts as complete. `backup repair` skips replicas of an earlier release.
- **Test:** `TestLostModelBlocksNeitherAStopNorARemovalNorABackup`. It fails if lost history counts as missing. It runs no earlier release.
- **Cost:** None.
