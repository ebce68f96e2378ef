# A link that few large downloads filled was never detected

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** With downloads of twice the link's capacity, none of the last 6 of 12 rounds published.
- **Cause:** Only handshakes measured congestion, and there were too few. All downloads shared the link, so all were late.
- **Fix:** An aggregator reads the acknowledged bytes of first downloads of 64 KiB or more. It refuses devices while eight or more are pending that need over two thirds of the round's remaining time. In two runs each at twice and three times the capacity, and with all patients in the cohort, the last 6 rounds published. Up to three first rounds were aborted. Earlier versions failed at three times: they took a segment that the host's own queue had dropped for a client that does not read, forgot the rate after a single late download, and kept three times `min_contributors`, which that link cannot carry. Large uploads that fill the inbound link are not measured.
- **Test:** `TestLargeDownloadsShrinkACohortToTheLinksCapacity`, `TestSlowLinksOfDevicesShrinkNoCohort` and `TestDownloadCountsOnlyAcknowledgedBytes` test the new code, so they cannot run without it. Only the original script, which needs `tc`, covers the whole path. It failed without the fix.
- **Cost:** One system call per large download and 250 ms. On such a link a study keeps only 1.5 times its `min_contributors`, and `FedfenceCohortsReduced` does not fire. Many devices whose own links are too slow for the round can get later arrivals refused.
