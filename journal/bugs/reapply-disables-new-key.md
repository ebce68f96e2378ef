# With a lost record, `patient reapply` disables a key from after the restore

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** A late first run, or a second registrar's run, disabled the new key. This was never released.
- **Cause:** [Another fix](reapply-stops-at-lost-record.md) disabled the key whenever the history was unreadable.
- **Fix:** The history [is now served without the lost record](lost-record-blocks-recovery-code.md). By the code, the key is still disabled if the record of its own replacement is unavailable.
- **Test:** Those of that fix. The tester's script passes in both variants.
- **Cost:** None.
