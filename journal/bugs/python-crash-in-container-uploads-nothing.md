# In a container, a crash of `fit` uploads no zeros

- **Status:** open. Its case fails on cluster version 4, and no fix was tried. The case's set-up now uses `Participant`, because `wrap_client` is removed.
- **Found by:** An independent tester, a model.
- **Symptom:** An app that was the main process of a PID namespace crashed on certain records, and was in 0 of 4 versions of a private study.
- **Cause:** The kernel kills the watchdog with the namespace. The signed zeros exist only in the watchdog's unlinked file, so the restarted app cannot send them.
- **Test:** None yet.
