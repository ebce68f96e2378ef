# `backup extend` took an unmounted volume for lost segments

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With a symbolic link without a target at `state/segments`, the command succeeded.
- **Cause:** The copy of the survivor's data omitted every path that it could not find.
- **Fix:** Such a path is an error.
- **Test:** `TestSegmentDirectoryWithoutItsVolumeIsAnError`. It fails without the fix.
- **Cost:** None.
