# One distant follower delayed every batch by 2 s

- **Status:** fixed
- **Found by:** a tester (a model) of [the fix for distant replicas](distant-replicas-elect-no-leader.md), of which it was a regression.
- **Symptom:** With one follower at a round trip of 1 s, each batch took 2.05 s instead of 0.03 s.
- **Cause:** A voter's report of its applied index is one round trip old, and was compared with the commit index of 450 ms earlier.
- **Fix:** The comparison allows for that voter's base round trip.
- **Test:** `TestRoundTripOfAVoterIsNoApplyLag` failed without the fix. In the tester's script a batch now takes 0.01 s.
- **Cost:** A distant voter's real lag delays batches one round trip later.
