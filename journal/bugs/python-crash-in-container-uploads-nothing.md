# In a container, a crash of `fit` uploads no zeros

- **Status:** the disclosure by counts is fixed. The device still uploads nothing, so the case, which demands an upload, fails. The case's set-up uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** An app that was the main process of a PID namespace crashed on certain records, and was in 0 of 4 versions of a private study.
- **Cause:** The kernel kills the watchdog with the namespace. The signed zeros exist only in the watchdog's unlinked file, so the restarted app cannot send them.
- **Fix:** A device can always fail to upload, so [no private study shows exact counts](count-discloses-absent-records.md). [One boundary remains](public-threshold-discloses-absence.md).
- **Test:** `TestResearcherGetsNoExactCountWithoutEligibilityCriteria` replaces the case: one of its two devices is absent.
