# The log of a replica that applied slowly grew without a bound, and its next start exhausted the memory

- **Status:** fixed for gateways and learners, and for every start
- **Found by:** A benchmark on separate machines, at [ten times the load](../measurements/time-breakdown.md), once.
- **Symptom:** Two gateways lagged during a bulk setup, and kept logs of 5.0 and 1.9 GB. At their restart, one logged nothing until the kernel killed it at 24 GB. The other needed 3.5 minutes.
- **Cause:** Raft paces a leader only by its followers' logs, and `ShouldDelayBulkWrites` ignores gateways. A start loaded the whole log, and applied it as one task, whose results repeat every command.
- **Fix:** A gateway or learner with 64 MiB of committed, unapplied entries withholds its acknowledgements. The leader then sends 8 MiB more, and a snapshot once it has compacted its log.
  Dropping the appends instead would have caused retransmissions. A start loads at most 512 MiB of committed entries, applies one at a time, reads the older ones in a second pass, deletes their segments, and logs its progress.
- **Measured:** On processes, a gateway had its table syncs stalled during 2.9 million enrollments. Its log grew steadily to 324 MiB, and it needed 19 s to catch up afterwards.
  Now the log stopped at 203 MiB, beside one snapshot of 92 MiB, and it needed 3 s. With a generated log of 1,203 MiB of repeated enrollments, `storage.Open` exceeded 10 GiB after 117 s and was stopped. It now peaks at 2,178 MiB, and took 354 s on an overloaded machine. One run each. The benchmark was not repeated.
- **Test:** `TestGatewayThatAppliesSlowlyGetsABoundedLog` and `TestStartLoadsOnlyTheEndOfALongUnappliedLog` failed without the fix.
- **Cost:** The log and memory of a voter whose applies are stalled still grow without a bound, because [that bound delayed revocations](stalled-voter-withholds-acknowledgements.md). A log of an earlier release is still applied completely before the replica listens.
