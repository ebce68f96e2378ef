# One lost record stopped `patient reapply`

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The command ended with `data_loss` at one patient, in every run. The replaced keys and closed accounts that followed in its file could grant.
- **Cause:** It read each patient's whole consent history, to skip the changes that the backup had.
- **Fix:** That read [no longer needs a lost record](lost-record-blocks-recovery-code.md). It also [recognizes a replacement](repeated-reapply-disables-new-key.md) without its record.
  The test also showed that a repetition disabled a new key if the previous cluster's clocks had been ahead. Any replacement after the last restore now counts.
- **Test:** `TestReapplyNeedsNoLostRecord` failed without the fix.
- **Cost:** None.
