# A stalled leader tried only one successor

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** No write in 45 s with three of five replicas healthy. All 101 transfers went to a stalled follower.
- **Cause:** Three places each chose a successor without memory of earlier attempts.
- **Fix:** `startTransfer` serves stalls, shutdowns and removals, and chooses the eligible voter with the fewest attempts.
- **Test:** `TestStalledLeaderTriesAnotherSuccessor` failed without the fix.
- **Cost:** Each stalled successor costs 0.5 s.
