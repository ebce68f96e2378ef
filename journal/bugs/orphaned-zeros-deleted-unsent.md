# The zeros of a crashed turn were deleted unsent

- **Status:** fixed
- **Found by:** An independent tester, a model, in the [fix for a crash in a container](python-crash-in-container-uploads-nothing.md).
- **Symptom:** If the first session after the crash had no network, or a timeout of 0, the round got no upload, although the next session was in time. After a crash on a host, the file outlived the round.
- **Cause:** `upload_orphaned_zeros` deleted the file after any error, and ran only at a session's start. Its deadline was also limited by the crashed session's window.
- **Fix:** The file stays until an aggregator's answer, the round's deadline or the mandate's end. A running participant tries again after 2 s, and `run_session` returns that time. The watchdog deletes the file after its own answer.
- **Test:** `test_zeros_are_kept_until_an_aggregator_answers`.
- **Cost:** While no aggregator answers, the retries alternate with the session's check-ins until the round closes. The deadline is on the wall clock, so a step forward can still discard the zeros.
