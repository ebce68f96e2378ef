# A FHIR total with a period of dates is added to the other source's

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** A watch's 12,500 steps and a phone's 12,200 gave 24,700.
- **Cause:** Both dates became noon, and a total without a duration always counts.
- **Fix:** A period of one date is that whole day, in the device's zone.
- **Test:** `TestPeriodOfDatesOverlapsTheSamplesOfItsDay`.
- **Regression:** The first fix widened every date, so nights from one date to the next overlapped, and half were dropped. A second tester found that. Only a period of one date is now a whole day: `TestConsecutivePeriodsOfTwoDatesDoNotOverlap`.
