# A Go program panicked if its identity file was deleted

- **Status:** fixed
- **Found by:** a new test, written by a model.
- **Symptom:** The next save dereferenced a nil key, also in the background.
- **Cause:** The update of a missing file encodes an empty identity first.
- **Fix:** An unset key is an encoding error, so the save reports the missing key.
- **Test:** `TestRevocationIsSentAfterTheIdentityFileIsDeleted`, which fails without the fix.
- **Cost:** None.
