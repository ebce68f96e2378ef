# `max_contributions: 1` gave no version limit

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** Training could spend every patient's only contribution, which left none for an evaluation.
- **Cause:** The default was `max_contributions` − 1, and 0 means no limit.
- **Fix:** The default is at least 1.
- **Test:** A row in `studyfile_test.go`, which fails without the fix.
- **Cost:** Such a study needs a `version_limit` to train more than one version.
