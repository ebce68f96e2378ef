# `safe-to-stop` approves a stop that leaves two clocks that disagree

- **Status:** partly fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With one clock 2 s ahead, the command approved the stop of another replica. Ledger time then stopped, and no version was published.
- **Cause:** `listMajorityBlockingReasons` counts connected voters with all history. `ReplicaStatus` has no clock offset.
- **Fix:** `ReplicaStatus.clock_mismatch_members` applies the clock's own rule of agreement to each connected member, so it also names a round trip above 500 ms. The command needs a remaining voter with which a majority is connected and agrees. `status` names the mismatch. A minority of wrong clocks leaves every replica healthy, because each still keeps ledger time.
- **Test:** `TestSafeToStopRequiresRemainingClocksThatAgree`.
- **Cost:** None.
- **Remains:** Replicas of earlier releases report no mismatch, so the command cannot compare two of them. [Removals](removal-leaves-unhealthy-majority.md) share the check.
- **Expected failure:** None. It is a limit of what released replicas report, and only their programs show it, which `go test` does not build.
