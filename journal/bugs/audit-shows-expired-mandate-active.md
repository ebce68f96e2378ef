# With slow disks, an audit shows an expired mandate as active

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With an fsync of 1 s on every replica, audits that began 1 s after an expiry showed the mandate as active and covering.
- **Cause:** `timeRefreshes.awaitCommit` gives up after 0.5 s without an error, and `GetAudit` then uses the committed time.
- **Test:** None yet.
