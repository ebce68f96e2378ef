# A follower that cannot get its snapshot counts as healthy

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A follower that reached the leader only through the other follower stayed at position 1 of 150,032. `status` exited with 0, and `/readyz` answered 200.
- **Cause:** Heartbeats are relayed, and snapshots are not. `tickDiskProgress` compares the applied index only with the replica's own log, and `status` compares no positions.
- **Fix:** A replica is also stalled if it applies nothing for 10 s while a reachable voter has applied more. That ends its waiting calls, fails its probes, and clears `fedfence_ledger_has_quorum`. `status` and `/readyz` also [require a read barrier](status-reports-isolated-replica-as-recovered.md).
- **Test:** `TestFollowerWithoutItsSnapshotIsStalled`.
- **Cost:** A serving replica whose snapshot takes over 10 s counts as stalled until it has installed it. Snapshots are still not relayed.
