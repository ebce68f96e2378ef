# One command as root stops the service user's backups, or a device's other studies

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** After root had run `backup` or `device revoke` once, the service user's next backup failed with `permission denied`, and the device exited. `chown` repairs both.
- **Cause:** `durable.WriteStream` replaces a file with one that belongs to the caller and has mode 600.
- **Test:** `TestKnownBugFileThatRootReplacesLosesItsOwner` shows it. It is skipped without root.
