# An interrupted restore had no archive, and a rehearsal published it

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After a kill during the announcement, the new directory had `cluster.json`, but its replicas had no `archive.json`. After a failed rename, the same command with `--rehearse` published the real successor.
- **Cause:** The settings were written after the publication, and a repetition ignored its flags.
- **Fix:** The settings are part of the build. A repetition with another confirmation fails.
- **Test:** `TestRestoredClusterHasItsArchiveAsSoonAsItHasAClusterFile` and `TestRestoreThatIsInterruptedDuringItsRenamesContinuesOnlyWithItsConfirmation`, which both fail without the fix.
- **Cost:** None.
