# A restore from a copy of the archive ignored the archive itself

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A was restored as B from a copy of its archive. The reachable original got no fence and no record of B. A patient revoked in B, a restore of the original was complete, and the mandate was active.
- **Cause:** A link was dropped if any archive of its cluster was known.
- **Fix:** A link is a duplicate only if its location is the same too. `--discard` needs every linked archive of that cluster to be reachable.
- **Test:** `TestRestoreFromACopyRecordsItsResultInTheArchiveThatTheDirectoryNames`.
- **Cost:** A restore from a copy warns if the original is unreachable, and waits 20 s if that is silent.
