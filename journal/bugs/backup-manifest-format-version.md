# A backup's manifest changed without a new format version

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** 1f132b5 refused a manifest with `format_version` 1 for an unknown field.
- **Cause:** New fields were added to version 1.
- **Fix:** This build writes version 2, and reads both.
- **Test:** `TestExtendedBackupOfTheReleaseHasANewFormatVersion`. It fails without the fix.
- **Cost:** Earlier releases refuse a backup once this build has written to it, now for its version.
