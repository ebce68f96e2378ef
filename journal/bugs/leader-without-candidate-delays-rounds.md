# Every large publication waits 2 s while the leader lacks the candidate

- **Status:** fixed for a fast store. A regression of 903c1bcc. With a slow store, such a model is still uploaded after its commit.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** The aggregator reached both followers, but not the leader. With uploads of 20 ms, each round was published 2.2 s after its close. That outlasted the hold, so revocations took up to 1 s.
  Separately, one stalled request to a fast store delayed its round by 15.2 s.
- **Cause:** The leader repeated the read of its own disk for a fixed 2 s, because it may be the last to stage a model. The upload of a candidate had no timeout but the bucket's 2 minutes without progress.
- **Fix:** The leader waits for the model only as long as its upload would take at the latest measured speed, and at most 2 s. The wait thus never costs more than it can save, and needs no memory of failures.
  The first attempt to upload times out after the detachment timeout plus twice that estimate. Later attempts have no such timeout, because doubling it would spend the round's 15 s on a store that has only become slower.
- **Measured:** Median time from close to version, one run each: 2,186 ms before, 112 ms after, and 119 ms without the fault. With five revocations a second, the slowest took 0.24 s. The stalled request delayed its round by 2.2 s.
- **What remains:** With uploads of 4 s and the same fault, a round waits 2.2 s, its model follows the commit, and the archive detaches. The leader would have to fetch the candidate from a holder.
  That was not built: replicas serve each other only committed models, and a candidate may contain a revoked update.
- **Test:** `TestLeaderWaitsForAMissingCandidateNoLongerThanItsUploadWouldTake` and `TestOnlyTheFirstUploadAttemptOfACandidateTimesOut`. `TestKnownBugModelThatTheLeaderLacksIsUploadedAfterItsCommit` shows the remainder.
- **Cost:** A store that suddenly becomes slow loses one attempt. From 0 to 4 s per upload, the first round took 6.4 s, against 4.2 s before. From 0 to 13.5 s, it reached the limit of 15 s, and the archive detached.
  A new leader has no estimate, and waits 2 s for a missing model until its first upload.
