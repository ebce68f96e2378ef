# A follower that cannot get its snapshot counts as healthy

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A follower that reached the leader only through the other follower stayed at position 1 of 150,032. `status` exited with 0, and `/readyz` answered 200.
- **Cause:** Heartbeats are relayed, and snapshots are not. `tickDiskProgress` compares the applied index only with the replica's own log, and `status` compares no positions.
- **Test:** None yet.
