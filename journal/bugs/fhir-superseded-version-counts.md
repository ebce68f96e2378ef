# A superseded FHIR Observation still counts

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** A preliminary 250 mg/dL and its final 100 gave a mean of 175, and a latest value of 250. One server's amendment also removed another server's Observation of the same ID.
- **Cause:** Only amendments and retractions were tracked, by their bare IDs and `lastUpdated`.
- **Fix:** A first pass indexes every needed Observation by server and ID, or else by URL or identifier. Versions are ordered by `versionId`, `lastUpdated` and status, and a retraction wins unless a later `versionId` follows it.
- **Test:** `TestOnlyTheLastVersionOfAnObservationCounts`.
- **Cost:** Every FHIR file is read twice. For 200,000 Observations in 62 MB, an import took 10.6 to 12.0 s of CPU time instead of 6.2 to 7.1, and 60 to 71 MB instead of 48, in three alternating pairs on a loaded machine.
- **Regression:** A second tester found that the first fix took two providers' Observations with one ID for versions. The subject now also separates IDs: `TestObservationsOfTwoProvidersWithOneIDBothCount`.
