# `backup extend` ignored an older survivor after two that were one record apart

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With the survivors in the order newest first, a restore lacked versions that the oldest one had.
- **Cause:** The search for the gap in which a survivor ends stopped at the first snapshot without a gap before it.
- **Fix:** It continues while the backup lacks the survivor's last committed record. Always continuing was rejected unbuilt: a prefix without a gap after it would overwrite the next file of records.
- **Test:** `TestSurvivorNarrowsAGapBeforeAdjacentSnapshots`. It fails without the fix.
- **Cost:** One more read of a file of records.
