# After a step of the clock, a device trained the same round again

- **Status:** fixed
- **Found by:** An independent tester, a model, in the [fix for a clock that resets](resetting-clock-misses-appointment.md).
- **Symptom:** Each session after a step back read the records, trained, charged `FILE.spent` and uploaded a conflicting update. The ledger counted one contribution.
- **Cause:** An aggregator selects a due device again, because the first reply may have been lost. Only the appointment kept a device from asking.
- **Fix:** Before a turn starts, the schedule stores its round's number and deadline. A second selection for that round counts as `not_due`. Go's `Participate` is exempt, because its caller decides when a turn is due.
- **Test:** `TestClockStepDoesNotRepeatARound`, and `test_next_session_continues_from_the_files`, which now compares the exact requests. The Go mock gives each selection a later deadline, because its tests had used one round for many turns.
- **Cost:** The early check-in still downloads the model. A device that loses its schedule file can repeat one round.
