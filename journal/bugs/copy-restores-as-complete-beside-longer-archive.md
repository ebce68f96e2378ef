# An outdated copy of an archive restored as complete beside the longer original

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The copy lacked a revocation that no survivor had seen. With a discarded successor's directory as `--previous-cluster`, the restore was complete, and the mandate was active.
- **Cause:** The command opened the original through `predecessor-archives.json`, but compared only the ends of sources.
- **Fix:** The log is incomplete if any linked archive of the selected cluster ends at a later position.
- **Test:** `TestLongerLinkedArchiveOfTheSelectedClusterMakesTheLogIncomplete`.
- **Cost:** The operator must name the longer archive as a source. If a successor's directory names an original that is unreadable, the command only warns.
