# After an outage of the other devices, polling devices kept every turn

- **Status:** fixed
- **Found by:** a tester, a model. With over two cohorts of polling devices the bug was older. [Keeping absent patients out of the level](ineligible-signers-reduce-phone-cohorts.md) extended it to one cohort.
- **Symptom:** With a cohort of 10, 90 devices were offline for 8 rounds while 15 others polled. In the 30 rounds after their return, the 90 had no turn.
- **Cause:** The outage made the 90 inactive, so the level was the polling devices' own mean. Those were thus within the limit, and filled each round before its first appointment. Only a turn made a patient active again.
- **Fix:** At least as many patients are active as the previous round selected or found it full. The refused patients then hold the level, and the polling devices exceed the limit.
- **Result:** On real processes, a polling device had 0.3 turns in those rounds, and another patient 3.3. With 25 polling devices and 16 rounds of outage, they had 0.7 and 3.1.
- **Test:** `TestPollingDevicesYieldToPatientsWhoReturnFromAnOutage` fails in four of its seven cases without the fix.
- **Cost:** None in [24 new seed offsets](../measurements/scheduler-seeds.md#after-the-next-changes).
