# A successor that was lost while it copied its history blocked every restore

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** `restore --cluster-id OLD` failed for the absent `cluster` object of the successor, although the predecessor's archive was intact.
- **Cause:** Every cluster at a location had to be readable before one was selected.
- **Fix:** An undescribed cluster that is no predecessor counts as a successor, so the log is incomplete. Without `--cluster-id`, it is an error that names the flag.
- **Rejected:** Only writing `cluster` before the first pack. The partial successor would then be the latest cluster, and be restored with a part of the history. A description from its directory has the same effect, so a restored cluster whose archive has no heartbeat is never selected by default.
- **Test:** `TestSuccessorWithAPartOfTheHistoryIsNeverSelectedAndHidesNoPredecessor`.
- **Cost:** None.
