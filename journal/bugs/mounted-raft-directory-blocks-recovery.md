# A replica whose `raft/` is a mount point never recovers from a damaged log

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Each start exited with `device or resource busy`, and left another empty quarantine directory.
- **Cause:** `quarantineData` renames the directory.
- **Test:** `TestKnownBugLogDirectoryThatIsAMountPointBlocksTheQuarantine`, an expected failure.
