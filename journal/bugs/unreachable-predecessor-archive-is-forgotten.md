# An archive that was unreachable at one restore was omitted from all later ones

- **Status:** fixed
- **Found by:** An independent tester, a model, by reading.
- **Symptom:** Later restores neither read that archive, nor listed it among their assumptions.
- **Cause:** `predecessor-archives.json` had only the reachable archives.
- **Fix:** It has every linked archive.
- **Test:** `TestUnreachableArchiveStaysAmongThePredecessorArchives`.
- **Cost:** Every later restore warns about a deleted archive, and waits 20 s for a silent one, until the operator deletes its entry.
