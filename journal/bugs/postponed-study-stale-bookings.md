# A study selected nobody after its distant start was advanced

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** After `study resume --at 30d` and `study resume`, 1f132b5 published 0 versions in 15 rounds. The rewritten scheduler admitted polling devices, but told all others to sleep for 7 days.
- **Cause:** Check-ins booked turns after the start time, and a sleeping device cannot be recalled.
- **Fix:** A study that starts after more than one round duration is scheduled as a paused one. A benchmark cluster has an hour, for its fixed first appointments. A start that is advanced within that last duration can still leave one round short. After a much shorter `round_duration`, sleeping devices still keep their old appointments.
- **Test:** `TestPostponedStudyGivesNoAppointmentAtItsStartTime` failed without the fix.
- **Cost:** Devices of a postponed study check in as often as those of a paused one.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
