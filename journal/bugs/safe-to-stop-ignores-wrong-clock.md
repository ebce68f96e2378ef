# `safe-to-stop` approves a stop that leaves two clocks that disagree

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With one clock 2 s ahead, the command approved the stop of another replica. Ledger time then stopped, and no version was published.
- **Cause:** `listMajorityBlockingReasons` counts connected voters with all history. `ReplicaStatus` has no clock offset.
- **Test:** `test/knownbugs/safe_to_stop_ignores_wrong_clock.py`, an expected failure.
