# `WatchRounds` messages were outside the response budget

- **Status:** fixed
- **Found by:** the independent tester of the area "auditor", a model.
- **Symptom:** 400 unread streams raised resident memory by 2,400 MiB. They now raise it by 76 MiB.
- **Cause:** Only unary responses were charged, and a message was limited by count.
- **Fix:** Each message of a stream has at most about 256 KiB, and takes a slot and memory (03b5111). One holder of a credential now gets half of the pool.
- **Test:** `TestStreamMessageWaitsForMemory` and `TestUnsentResponsesOfOneResearcherLeaveMemoryForOthers`.
  The first fails if a message takes no memory, and the second without the share of each holder.
- **Cost:** None measured.
