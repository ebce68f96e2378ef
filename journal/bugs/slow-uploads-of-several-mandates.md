# Slow uploads of nine mandates to an open round stopped another study

- **Status:** fixed
- **Found by:** a tester, a model, from the remainder of an [earlier fix](slow-uploads-hold-upload-budget.md).
- **Symptom:** Nine patients each sent four nearly complete uploads of 8 MB, and continued at 500 bytes a second. For 45 s every upload to another study got `overloaded`.
- **Cause:** All studies share one budget for uploads in transit, and an upload that made any progress kept its memory until its round ended.
- **Fix:** An upload that is older than 3 s is evicted if its study holds over twice the memory of a study that waits. The oldest uploads that fit in half of the budget are exempt, so slow ones still complete in turn.
- **What remains:** Such uploads can still delay the other uploads of their own study.
- **Cost:** While the budget is full, an honest slow upload of the largest user may have to start again.
- **Test:** `TestSlowUploadYieldsItsMemoryToAnotherStudy`. `TestKnownBugSlowUploadsKeepTheirMemoryWhileTheirOwnStudyWaits` shows what remains.
