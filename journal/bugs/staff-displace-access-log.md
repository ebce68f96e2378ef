# One auditor's reads delete the access log entry of another

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With `--access-log-mib 1`, 9,600 reads by one auditor deleted the entry of another's read. The default limit needs 256 times as many. `access-log` warns that entries were deleted.
- **Cause:** Each role has one bounded log, which deletes its oldest file.
- **Test:** `test/knownbugs/staff_displace_access_log.py`, an expected failure.
