# An aggregator's reply for two studies can exceed the libraries' size limit

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A Python device that one check-in selected for downloads of 3 MiB and 63 MiB trained neither.
- **Cause:** A reply can have nearly 68 MiB, and the library reads at most 65 MiB. By the tester's reading, Go has the same limit.
- **Test:** `TestKnownBugSessionReplyWithTwoModelsExceedsTheResponseLimit` shows it.
