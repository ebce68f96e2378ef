# Two queries of a paused study doubled its predicted period

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** The training rounds after two queries selected 100, 0, 100 and 100 devices.
- **Cause:** The predictor took each pause for the delay from a close to the next opening.
- **Fix:** It takes no sample across a pause or a start time. Two outages as its only samples can still cost one round.
- **Test:** `TestPausesDoNotLengthenThePredictedPeriod` failed without the fix.
- **Cost:** None.
