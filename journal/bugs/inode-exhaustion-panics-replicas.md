# Models take the last inodes, and every replica then panics at its start

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With no inode and 95% of the bytes free, `status` exited with 0. All three replicas panicked at a restart, and a revocation failed.
- **Cause:** The disk reserve, the ballast and the alerts count only bytes.
- **Test:** `TestKnownBugStartWithoutFreeInodesPanics` shows it.
