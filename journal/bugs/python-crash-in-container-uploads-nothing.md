# In a container, a crash of `fit` uploaded no zeros

- **Status:** fixed if the app restarts within the round. The case's "no version 4" was its set-up: it used `wrap_client`, which is removed, and now uses `Participant`.
- **Found by:** An independent tester, a model.
- **Symptom:** An app that was the main process of a PID namespace crashed on certain records, and was in 0 of 4 versions of a private study.
- **Cause:** The kernel kills the watchdog with the namespace. The signed zeros existed only in the watchdog's unlinked file, so the restarted app could not send them.
- **Fix:** The file is `FILE.zeros-*`, which the app and the watchdog lock. A session first sends and [then deletes](orphaned-zeros-deleted-unsent.md) each one that is not locked, unless its mandate has ended.
  A device can still fail to upload, so [no private study shows exact counts](count-discloses-absent-records.md). [One boundary remains](public-threshold-discloses-absence.md).
- **Test:** `test_container_crash.py`, and `TestResearcherGetsNoExactCountWithoutEligibilityCriteria` for an absent device.
- **Cost:** A session lists the file's directory. If no aggregator answers, that upload's retries delay the session's check-ins.
