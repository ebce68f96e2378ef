# A damaged `members.json` of an unused original blocked `member add`

- **Status:** fixed
- **Found by:** the tester of [the fix that caused it](original-with-learners-split-brain.md), a model.
- **Symptom:** The command failed before the admission.
- **Cause:** Only a running replica replaced a malformed file.
- **Fix:** `member add` and `init add` replace it too. An I/O error still stops them, because an unmarked original could lead alone.
- **Test:** The step `damage-original` of `TestOnlyTheServingDirectoryLeadsAfterMemberAdd`.
  It fails if the malformed file is not replaced.
- **Cost:** None.
