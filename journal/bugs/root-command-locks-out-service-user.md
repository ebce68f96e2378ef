# One command as root stopped the service user's backups, or a device's other studies

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After root had run `backup` or `device revoke` once, the service user's next backup failed with `permission denied`, and the device exited.
- **Cause:** Each new or replaced file, lock and directory belonged to the caller, with mode 600 or 700.
- **Fix:** What root creates gets the owner of the file that it replaces, or else of its directory. Package `durable` does that for the commands, the servers and Pebble's files, and `files.py` for Python. A directory that everyone may write to is exempt, and so is [whatever a user may have planted](root-output-goes-to-planted-file.md).
- **Rejected:** A refusal of root, and a change of user at the start. Both would break root in a container with a mounted directory.
- **Tests:** `TestCommandsAndServersOfRootLeaveAServiceUserItsFiles`, `TestFilesThatRootCreatesBelongToTheOwnerOfTheirDirectory`, `TestFileThatRootReplacesKeepsItsOwnerExceptInASharedDirectory` and `test_file_owner.py`. They are skipped without root.
- **Cost:** A user can read the keys that root creates in that user's directory.
- **Remains:** A kill between a file's creation and its change of owner leaves it to root. So does a kill of `archive verify`, for its scratch directory.
