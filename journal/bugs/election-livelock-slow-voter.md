# No leader was elected if a needed voter's fsync took 2 s

- **Status:** fixed
- **Found by:** the independent tester of the area "ledger", a model.
- **Symptom:** No write in 90 s after the leader's crash, while the term rose from 2 to 47.
- **Cause:** Each vote followed the voter's fsync, and arrived after the longest election timeout.
- **Fix:** Probes report a slow log write. Election and recovery timeouts do not advance while every reachable quorum includes a voter with such a write. A stalled voter that is not needed delays nothing.
- **Test:** `TestElectionCompletesAtThePaceOfTheSlowestNeededDisk` (1 to 20 s, on one or all disks) failed without the fix. It also showed that a leader among equally slow disks transferred leadership when its entry waited behind an earlier write.
- **Cost:** A leader now transfers once it lags by 0.4 s plus the time that the fastest follower needed for the entry.
