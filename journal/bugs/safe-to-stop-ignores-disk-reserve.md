# `safe-to-stop` counts a replica that can store no model

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With one replica below its disk reserve, the command approved the stop of another. No version was published afterwards.
- **Cause:** The command reads `ReplicaStatus.disk_reserved` only once that replica lacks a model.
- **Fix:** A voter at its reserve [is not healthy](status-reports-isolated-replica-as-recovered.md), so it does not count toward the remaining majority, and `status` exits with 1.
- **Test:** `TestHealthyReplicaCommitsKeepsTimeAndStoresModels` and `TestReplicaAtItsReserveIsNotReadyWhileAMajorityHasSpace`.
- **Cost:** With every replica at its reserve, no stop is called safe.
- **Elsewhere:** [Removals](removal-leaves-unhealthy-majority.md) share the check.
