# No alert fired while stalled disks prevented every revocation

- **Status:** fixed
- **Found by:** a tester (a model), on real processes.
- **Symptom:** `fedfence_ledger_has_quorum` stayed 1 with two of three disks stalled. In an idle cluster, `safe-to-stop` counted a voter whose disk had just stalled, and `status` exited with 0.
- **Cause:** only `/readyz` and the text of `status` used the stall detection, which takes 10 s. A read in an idle cluster needs no disk.
- **Fix:** a stalled replica has no quorum, is no voter for `safe-to-stop`, and makes `status` exit with 1. For each requested check of its files, a replica must apply a new log entry.
- **Test:** `TestStalledReplicaHasNoQuorum` and `TestEachRequestedFileCheckWritesTheLog`. The exit status of `status` was checked only on real processes, with `strace`.
  The first test fails if `hasQuorum` ignores a stall, and the second if a check commits no entry.
- **Cost:** one empty log entry for each member and check.
