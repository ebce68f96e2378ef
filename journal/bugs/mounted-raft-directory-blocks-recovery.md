# A replica whose `raft/` is a mount point never recovers from a damaged log

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Each start exited with `device or resource busy`, and left another empty quarantine directory.
- **Cause:** `quarantineData` renames the directory.
- **Fix:** A directory that cannot be renamed moves its files to a `quarantine/N/` inside itself. A copy would need space, and would fail for an unreadable file.
  The same assumption was in the restore of a snapshot, which renamed a directory from `snapshots/` to `state/`. It now links or copies the files.
- **Test:** `TestReplicaWithAMountedSubdirectoryRecoversFromASnapshot` failed without the fix, for each of four directories. The case passes.
