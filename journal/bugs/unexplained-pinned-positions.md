# One run reported versions pinned before an acknowledged revocation

- **Status:** not reproduced
- **Found by:** a benchmark run whose history was lost.
- **Symptom:** 20 violations, among them versions pinned before an acknowledged revocation.
- **Cause:** probably a step of the wall clock in the checker. A deliberate step [gives the same violations](../decisions/clock-steps.md), but that is no proof.
- **Fix:** the checker converts times across steps, and a failed run keeps its history.
- **Test:** `TestClockStepNeitherCausesNorHidesAViolation`. An independent tester, a model, with its own checker saw no such version in 13 runs with 614 faults, clock jumps among them, and 902,353 writes. That checker did catch a build without the fence.
- **Cost:** none.
