# `status` exits with 0 beside an isolated replica

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A replica that was cut off from the other nodes, and lacked 10 versions, was reported as recovered. The manual then allows the next disk replacement. `member safe-to-stop` does refuse.
- **Cause:** `status` accepts a serving replica without a leader, and compares no positions. A replica counts missing history against its own stale state.
- **Fix:** Package `health` defines a healthy replica for `status`, `member safe-to-stop` and `/readyz`. Each also makes the replica complete a read barrier, so its history is counted against the majority's state. The commands use only procedures that 1716145b has.
- **Test:** `TestStatusFailsBesideAnIsolatedReplica` and `TestHealthyReplicaCommitsKeepsTimeAndStoresModels`.
- **Cost:** One read barrier for each replica in `status`, and for each request of `/readyz`. Overlapping requests share one.
- **Rejected:** Failing `/readyz` on every replica while the whole cluster lacks ledger time or disk space. Consent writes still commit then, and a load balancer would send a revocation nowhere. `status` exits with 1 in both cases.
