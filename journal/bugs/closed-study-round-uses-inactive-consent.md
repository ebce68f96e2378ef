# The open round of a closed study used a consent that FHIR called inactive

- **Status:** fixed
- **Found by:** a tester, a model, who saw it once.
- **Symptom:** After `study close`, `patient fhir` said `inactive` and a reviewer's exclusion was refused, but the open round still included the patient.
- **Cause:** A closure lets the open round finish, as `study close` states. The export and the exclusion took the closure for the end of all use.
- **Fix:** Both treat a closed study as ended only once its last round has ended. `verify` accepts such an exclusion.
- **Rejected:** aborting the round at the closure. That would discard accepted updates, for which devices have already charged their budgets.
- **Test:** `TestExclusionFencesTheRoundThatIsOpenAtTheClosureOfItsStudy`, `TestConsentForAClosedStudyIsActiveUntilItsOpenRoundEnds` and `TestReplayAcceptsAnExclusionFromTheOpenRoundOfAClosedStudy` failed without the fix.
- **Cost:** The exclusion needs cluster version 4.
