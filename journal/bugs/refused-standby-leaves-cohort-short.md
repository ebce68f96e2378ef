# A refused standby device leaves a large cohort short

- **Status:** fixed
- **Found by:** a tester, a model, with `fedfence bench`. No release has the bug.
- **Symptom:** With 2.5% of the devices offline, 3 and 5 of about 1,040 rounds selected 21 of 22 or 52 of 53 patients. There was no fault and no polling device.
- **Cause:** The [fix against polling](polling-gains-turns-in-large-cohorts.md) counted every patient who was not ahead as present while attendance was above 95%. It refused a standby device that was ahead, which did not return when a counted device was offline.
- **Fix:** The refusal requires full attendance for about five rounds, and one spare device. The tester's workload then passed with both seeds. In a simulation of 25 to 150 patients with up to 8% offline, 17 rounds were short without any refusal, 221 with the bug, and 17 with the fix. Refusing only greater leads at lower attendance left more rounds short than that, and did not keep the bound of two turns.
- **Test:** `TestCohortOfMostPatientsFillsWithAFewDevicesOffline` fails without the fix.
- **Cost:** While some devices miss appointments, a polling device gains about as many turns in such a study as without the refusal.
