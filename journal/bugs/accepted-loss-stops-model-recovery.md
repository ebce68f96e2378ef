# A lost segment of versions stopped the repair of intact models

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A replaced disk copied only the head.
- **Cause:** The cursor never passed versions that it could not list.
- **Fix:** The repair, the upload and the scrub of objects skip the versions of a lost segment. A check of the files covers them again once it is back.
- **Test:** `TestRepairPassesASegmentOfVersionsOnlyIfItIsLost`. Its first assertion shows the earlier behavior. `TestUploadAndScrubPassALostSegmentOfVersions` fails without the fix.
- **Cost:** The models of those versions were not copied, which [lost them](lost-version-segment-loses-model-copies.md).
