# A follower that could not connect to the others never answered a write

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A revocation had no answer after 40 s at a follower whose outgoing connections failed. It now gets `unavailable` after 6 s.
- **Cause:** The monitor that ends calls asked only whether the replica knows a leader, whose heartbeats still arrived.
- **Fix:** It also requires that the leader has echoed a recent probe. A path with a queueing delay still counts as a leader, so load ends no call.
- **Test:** `TestWritesAreAnsweredByAReplicaThatCannotSendAndIsThenRemoved` failed in 2 of 3 runs without the fix. It does not control whether the replica leads at first.
- **Cost:** None measured.
- **Not part of this fix:** `status` and `/readyz` for such a follower, which still reported it as healthy when this was fixed.
