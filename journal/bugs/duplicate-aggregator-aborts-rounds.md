# A second process of the only aggregator aborted every round

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** No round published, and both processes were ready.
- **Cause:** Epochs and shares belong to names, so the copy coordinated too, and collected only from itself.
- **Fix:** Each process calls its own peer address, and stays idle while another process answers. For two addresses, the leader keeps the one that it heard first, and the other process stays idle. A process ID in the epoch was rejected unbuilt: it could give the study to the process that no device reaches.
- **Test:** `TestDuplicateProcessStaysIdleWhileTheOtherRuns` and `TestLeaderKeepsTheAddressOfARunningAggregator`.
  Both fail if no process stays idle and the leader accepts each address.
- **Cost:** One call per second. An aggregator that restarts at a new address waits up to 2 s, and one that cannot call its own address 250 ms.
