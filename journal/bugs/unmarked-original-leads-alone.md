# An original that `member add` cannot mark leads alone

- **Status:** open
- **Found by:** a model, from the code, while it fixed [another trigger](restarted-original-leads-alone.md).
- **Symptom:** Not run. By the code, such an original acknowledges writes that the majority never has.
- **Cause:** `member add` marks only the directories in its cluster directory. An original is also unprotected if its copy first started under an earlier release, and then promoted learners that both logs had.
- **Fix:** None was attempted. Nothing writes to such a directory, so it equals a single voter that restarts. Delete the original's `data/` after a move.
- **Test:** None.
- **Cost:** None.
