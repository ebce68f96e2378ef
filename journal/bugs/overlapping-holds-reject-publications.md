# Overlapping holds of studies with the same patients reject each other's publications

- **Status:** fixed
- **Found by:** a model that reviewed the design, and reproduced by another in the simulation.
- **Symptom:** ten studies have the same 400 patients, closes 600 ms apart, round trips of 400 ms and 20 revocations of all studies a second. Five of the ten rounds were rejected until all their contributors had revoked, and were aborted 18 to 22 s after their closes. That breaks P9.
- **Cause:** a write gets one deadline, from the holds at its arrival. A later hold kept the write queued until then, but its reply did not list the mandate, which was still valid.
  The write entered the log during that study's attempt, and its `Publish` was rejected. Each retry began another hold, so the state sustained itself.
- **Fix:** a hold's reply also lists the mandates of the queued writes whose deadline precedes its own, and it does not keep those writes queued. Its `Publish` waits until they are released.
  All ten rounds are then published within 2.3 s, nine at the first attempt.
- **Rejected on reading:** the longer reply alone. A fast study would then publish without an update whose mandate is still valid at the version's position, which the checker reports under invariant 13.
  A later deadline for the write breaks the bound on a revocation's wait. A reply that waits for the writes makes the studies publish in series.
- **Test:** `TestHoldReportsAHeldWriteThatEndsBeforeIt`, `TestPublishFollowsTheHeldWritesThatItsHoldReported` and `TestRoundsWithOverlappingHoldsArePublishedByTheSecondAttempt` fail without the fix.
  `TestShorterHoldNeitherReportsNorAwaitsAHeldWrite` covers the other order of deadlines.
- **Cost:** a `Publish` can wait for the end of another study's hold, and never beyond its own. If the leader fails before a listed revocation commits, the version omits that update, and may precede the revocation's retry. A [repeated write](resent-revocation-drops-update.md) is not listed.
  Only the leader's queue changes, so no log entry and no message does.
