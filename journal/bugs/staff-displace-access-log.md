# One auditor's reads delete the access log entry of another

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With `--access-log-mib 1`, 9,600 reads by one auditor deleted the entry of another's read. The default limit needs 256 times as many. `access-log` warns that entries were deleted.
- **Cause:** Each role has one bounded log, which deletes its oldest file.
- **Fix:** Before a staff role's oldest file is deleted, its entries are merged into a retained file of an eighth of the limit. That drops only the oldest entries of the readers who have the most, so each keeps an equal share: about 150,000 entries, divided by the number of readers, by default.
- **Test:** `TestReaderCannotDisplaceTheEntriesOfAnother` and `TestRetainedFileSpansSeveralPages`. `TestEveryStaffRoleRetainsTheAccessesOfEachReader` checks the server's logs.
- **Cost:** An eighth more disk space for a full log. Each deletion rewrites the retained file, up to 32 MiB by default, and that role's reads wait for it.
- **Rejected:** Refusing reads while the log is full, with which one reader locks out a role, and a large backup locks out itself. A log for each reader, whose total size has no bound.
- **Remains:** A reader can still displace their own entries, and those of another beyond that one's share. `access-log` warns of it, and a log archive keeps them all. `TestKnownBugReaderDisplacesTheirOwnEntries` shows it.
