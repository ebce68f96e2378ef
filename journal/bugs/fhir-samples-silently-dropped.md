# A FHIR series from before the window, and contained Observations, are skipped

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** Of 169 glucose readings in the window, one counted.
- **Cause:** A series was judged by its start. Only a bundle's entries were followed.
- **Fix:** A series ends with its last point. A DiagnosticReport's contained Observations are read, with its subject, version and retraction.
- **Test:** `TestSeriesThatBeginsBeforeTheWindowHasItsLaterPoints`, `TestOnlyTheLastVersionOfAnObservationCounts`.
