# In a private study, a `BaseException` of `fit` uploads nothing

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A `fit` that raised such an exception on certain records, as a panic in a Rust extension does, was in 0 of 4 versions, and `run_rounds` ended. The exact contributor count showed that.
- **Cause:** `Contributor._run_in_background` catches only `SystemExit` and `Exception`. Any other exception also ends the watchdog that would send the zeros.
- **Test:** `test_base_exception_gives_zeros`, an expected failure.
