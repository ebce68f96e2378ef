# A test records its reads without a lock

- **Status:** fixed
- **Found by:** the race detector, in one run of CI.
- **Symptom:** `TestPrivateCheckInsDoNotDependOnTrainingTime` had a data race on the list of fields that its `ReadField` was asked for.
- **Cause:** A session returns at the end of its window without waiting for its trainer. The next session reads the records at once, because its check-in must not depend on the training time. Nothing orders the two reads.
- **Fix:** The tests' list has a mutex, and the documentation of `Participant` states the overlap. No assertion changed.
