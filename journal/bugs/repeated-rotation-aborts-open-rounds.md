# A second aggregator rotation invalidated the tickets of open rounds

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Devices that were training got `bad_ticket`, and the round was aborted.
- **Cause:** An aggregator kept one previous key, and only in memory.
- **Fix:** It keeps every retired key with the time of its retirement, and saves them. One that may have missed a key refuses an unknown ticket of an earlier round with `unavailable`.
- **Test:** `TestTicketSurvivesRepeatedRotations`, which fails without the fix, `TestAggregatorWithoutARetiredKeyRefusesItsTicketsRetryably` and `TestRetiredKeysSurviveARestart`.
- **Cost:** The file `retired-keys.json` in an aggregator's data directory.
