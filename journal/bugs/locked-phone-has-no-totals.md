# A locked phone has no `sum` or `count` after midnight

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a session at night, or on a day-old export, trained on the mean in place of each total, or on nothing if that was the label.
- **Cause:** windows ended yesterday, but the samples ended at the last commit, and a locked phone cannot read its health store.
- **Fix:** with such a column, all windows end on the last complete day, at most 7 days before yesterday. The portal states that, and the longer span. After that the device asks for newer samples before it spends budget. Shifting without signed words would read unsigned days, and scaling a partial total would be an estimate.
  The first version read the 7 extra days also when it was up to date, where an overlapping interval changed a total. The property test found that.
- **Test:** `TestLockedPhoneHasItsTotalsForAWeekAfterTheLastCommit`, `TestUploadHasOnlyTheSignedSamplesOfADayOldExport`.
