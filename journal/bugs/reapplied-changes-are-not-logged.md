# A second restore could lose the changes that `patient reapply` had repeated

- **Status:** fixed
- **Found by:** An independent tester, a model, as a suspicion. It was confirmed in the code and the file, and not with a second restore.
- **Symptom:** The restored cluster's `account-changes.json` lacked the key replacements and closures of the previous one. A registrar who named only that file after a second restore from the same backup left those keys and accounts valid.
- **Cause:** Only the commands that make a new change wrote to the file.
- **Fix:** `patient reapply` adds the changes of its files to the current cluster directory's, once each.
- **Test:** `TestKeyReplacementsAndClosuresThatARestoreLostAreReapplied` compares the two files.
- **Cost:** None.
