# A damaged `members.json` made a replica exit at every start

- **Status:** fixed
- **Found by:** the tester of the storage fixes, a model.
- **Symptom:** One flipped bit kept the replica down.
- **Cause:** Every error of reading the new file was fatal.
- **Fix:** The replica logs the error, deletes the file, and writes it again once it serves.
- **Test:** `TestDamagedMembersFileIsReplaced` failed without the fix.
- **Cost:** That start lacks the file's evidence.
