# A FHIR series from before the window, and contained Observations, are skipped

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** Of 169 glucose readings in the window, one counted.
- **Cause:** A series was judged by its start. Only a bundle's entries were followed.
- **Fix:** A series ends with its last point. A DiagnosticReport's contained Observations are read, by default with its subject and time.
- **Test:** `TestSeriesThatBeginsBeforeTheWindowHasItsLaterPoints`, `TestOnlyTheLastVersionOfAnObservationCounts`.
- **Regression:** A second tester found that results inside a retracted, deleted or corrected report still counted. Reports are now versioned as a whole.
