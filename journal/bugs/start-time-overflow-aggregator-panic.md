# A large start time made aggregators panic

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After a `start_time_ms` of 2.1e18 and a check-in, two or three aggregators of 1f132b5 exited with an index out of range.
- **Cause:** A booking at that time overflowed the index of its bin. The rewritten scheduler no longer panicked in that script, but still computed with such times, and a record has 48 bits for one.
- **Fix:** A [distant start time](postponed-study-stale-bookings.md) never reaches the schedule, so the study waits. The device port still does not recover from a panic: one within a sum could leave a wrong sum, which is worse than a restart.
- **Test:** `TestPostponedStudyGivesNoAppointmentAtItsStartTime`, with 30 days, 2.1e18 and 2⁶³−1. It failed without the fix.
- **Cost:** None.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
