# In a private study, a `BaseException` of `fit` uploads nothing

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** A `fit` that raised such an exception on certain records, as a panic in a Rust extension does, was in 0 of 4 versions, and `run_rounds` ended. The exact contributor count showed that.
- **Cause:** `Contributor._run_in_background` catches only `SystemExit` and `Exception`. Any other exception also ends the watchdog that would send the zeros.
- **Fix:** [Counts are withheld](count-discloses-absent-records.md), and the training thread turns any `BaseException` into a `RuntimeError`. Signals interrupt only the main thread, so Ctrl-C still ends the program.
- **Test:** `test_failure_that_records_can_cause_gives_zeros`.
