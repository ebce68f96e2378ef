# The retained file of an access log hides entries

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** After the numbered files were removed and the node restarted, `access-log` listed 0 of 5 new reads. By the code, a rotation between two pages also skipped retained entries, and one during a page could fail it.
- **Cause:** Numbering restarted at 1, below the retained number, and reads ignore such files. A cursor was an offset in the retained file, which each rotation rewrites.
- **Fix:** Numbering continues after the retained number. Each retained line begins with its original file number and offset, so one kind of cursor serves both kinds of file. A page lists and opens its file under the lock of the rotation.
- **Test:** `TestRemovalOfTheNumberedFilesHidesNoOtherEntry` and `TestRotationBetweenPagesSkipsAndRepeatsNoEntry`.
- **Cost:** 24 bytes for each retained entry. A page of the retained file reads past the earlier lines, at most 32 MiB by default, without parsing them.
- **Rejected:** Resuming by time, because entries are not strictly ordered by it.
