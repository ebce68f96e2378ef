# FHIR showed a closed study's Consent as `active`

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** `patient fhir` permitted use by a study that can never run again.
- **Cause:** The status followed only the mandate, which a closure does not end.
- **Fix:** Such a Consent is `inactive`, with the state `study_closed`. A pause or a suspension can end, so it changes nothing.
- **Test:** `TestConsentForAClosedStudyIsInactive`, which fails without the fix.
- **Cost:** The extension `state` has a new code.
