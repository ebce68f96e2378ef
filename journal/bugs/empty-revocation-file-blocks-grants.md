# An empty file in `FILE.revocations` blocked grants

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** Every grant and every save failed until the file was deleted.
- **Cause:** One unreadable file failed the listing of the directory.
- **Fix:** A file that is not JSON blocks no grant or save, because nobody can send it. The identity file's signed copy, or a revocation of all studies, replaces it. Otherwise it still stops training, with an error that gives the remedy. Reading it as a revocation of all studies was rejected: that signs what the patient may not have decided. Files that are not named after a nonce are ignored.
- **Test:** `TestPendingRevocations/patient/empty_file*`, and the two tests of empty files in `test_revocations.py`. They fail without the fix.
- **Cost:** None.
