# `safe-to-stop` trusted the repair cursor

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** It exited with 0 while a remaining voter had 1 of 120 model files.
- **Cause:** The count of missing models came from `progress.json`, and that of segments from a listing at the start.
- **Fix:** Replicas check their files after a start, after a miss of the scrub, and for each `safe-to-stop` and removal. A file that cannot be read is no longer reported to peers as absent.
- **Test:** `TestCheckFindsFilesThatTheProgressCountsAsStored`, `TestOneMissOfTheScrubChecksAllFiles` and `TestUnreadableModelIsNotLost` fail without the fix. `TestCheckFindsDeletedTruncatedAndCorruptFiles` covers segments.
- **Cost:** One `stat` per file and up to 256 MiB of reads per check. Corruption within older files is still found only by the scrub.
