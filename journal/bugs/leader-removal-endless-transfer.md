# A failed removal of the leader transferred leadership forever

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** Writes took 0.5 s each, and no restarted member rejoined.
- **Cause:** The removal always chose the first voter, had no timeout, and blocked all later membership requests. It also counted a stalled voter toward the remaining majority.
- **Fix:** A removal first commits an empty entry. Only voters that store it count, or become the successor. It is refused 5 s after that commit, and other requests pass it meanwhile.
- **Test:** `TestLeaderIsRemovedBesideStalledFollower` and `TestRemovalDoesNotCountStalledVoter` failed without the fix.
- **Cost:** One more entry per removal.
