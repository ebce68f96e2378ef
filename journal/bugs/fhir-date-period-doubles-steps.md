# A FHIR total with a period of dates is added to the other source's

- **Status:** fixed
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** A watch's 12,500 steps and a phone's 12,200 gave 24,700.
- **Cause:** Both dates became noon, and a total without a duration always counts.
- **Fix:** A date in a period is that whole day, in the zone of the period's other end or of the device.
- **Test:** `TestPeriodOfDatesOverlapsTheSamplesOfItsDay`.
