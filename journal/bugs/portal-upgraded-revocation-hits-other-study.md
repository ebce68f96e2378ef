# After a restore, a revocation of an earlier release is signed for another study

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** After a restore and a reload, the page revoked the study that now had the ID, and left the intended one active.
- **Cause:** The study's name was added only in memory, and the restore cleared the stored studies.
- **Fix:** `beginRestore` stores the names. Release 116244a stored none, so its revocation needs the same ID and title, or is reported as not saved.
- **Test:** `TestRevocationOfVersion2FollowsItsStudyThroughRestoreAndReload`, which fails without the fix.
- **Cost:** None.
