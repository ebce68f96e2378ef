# In an upgrade from 116244a, the last old aggregator never finishes its drain

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With an active study whose owner's credential was revoked, it still ran 60 s after SIGTERM. It held no update, and the others served.
- **Cause:** An upgraded aggregator does not coordinate such a study. The old one does not know that rule, and waits for a successor.
- **Fix:** An aggregator also takes a study that opens no round, if its coordinator declines coordination and is of a release without mirrors. Later releases bound their drain.
- **Test:** `TestStoppedStudyIsTakenOnlyFromADrainingAggregatorOfAnEarlierRelease` failed without the fix. In the case, the old aggregator now exits after 0.4 s, and the control passes.
- **Cost:** One `AcquireEpoch` for each such study, during an upgrade.
