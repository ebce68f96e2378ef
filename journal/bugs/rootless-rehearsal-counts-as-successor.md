# The rehearsal of a cluster without a root key counted as a successor

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes. It was a regression of 8496565a.
- **Symptom:** With the rehearsal's directory as `--previous-cluster`, a restore refused, and advised restoring the rehearsal's log.
- **Cause:** Every root matched that of a cluster without one.
- **Fix:** For such a cluster, a directory that holds its own unendorsed root is a rehearsal's.
- **Test:** `TestRehearsalOfAClusterWithoutARootIsNoSuccessor`.
- **Cost:** A rehearsal whose `root.pem` was moved away still counts. A confirmed restore that had neither the old directory nor `--root`, which no client follows, does not count: name it with `--replaces`.
- **A further lead, by the code:** With a rehearsal's directory as `--previous-cluster`, the command prints that clients follow, but signs with the rehearsal's unendorsed root. It was not tried, and has no test.
