# A study reads a partial history of samples

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** an app that added one new sample and committed gave a 30-day `sum` of that sample. A session between `deleteSamples` and the re-addition read the emptied window. A FHIR file from two weeks ago gave a total of half a window. Each could decide eligibility for the whole grant.
- **Cause:** the store took every commit for a complete history, kept that claim through a deletion, and dated FHIR files at their import.
- **Fix:** only `ListRequests` begins a history. `DeleteSamples` suspends that of its code until the commit. FHIR files end at their modification time, which a copy can still make too late.
- **Test:** `TestCommitWithoutRequestsDeclaresNoHistory`, `TestNoStudyReadsBetweenDeleteSamplesAndTheCommit`, `TestOutdatedFHIRFileGivesNoPartialTotal`.
