# After one outage, a slow store that was attached does not attach again

- **Status:** fixed.
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With models of 1 MiB, uploads of 4 s and rounds of 3 s, the archive stayed detached after an outage of 12 s. This fails safe: `status` exits with 1, and a restore suspends every mandate.
- **Cause:** Each committed model's first attempt had 1 s plus 1 s per MiB, whatever the previous model had needed. Its timeout set the write error, and with that error a detached archive gets no candidates. So the next model also followed its commit, without end.
- **Fix:** An attempt gets at least twice the time that the latest large upload predicts for its size. Heartbeats, attachment and P11 are untouched.
- **Measured:** Seconds attached of the 120 after the outage, one run each. Once attached, the archive stayed attached. The earlier build had 0 in the first row, and in the tester's runs of all four.

  | Upload, s | Round, s | Attached, s |
  | --- | --- | --- |
  | 4 | 3 | 112 |
  | 2.5 | 1.5 | 117 |
  | 6 | 5 | 114 |
  | 10 | 10 | 83 |

  With uploads of 2.5 s, outages, leader crashes and a stream of new studies, a restore after the loss of all replicas was complete in 3 of 3 runs.
  While contributors also kept revoking, it was incomplete in 5 of 5: the archive attached, and detached again within seconds. That fits the remainder of [revocations-wait-behind-archived-models.md](revocations-wait-behind-archived-models.md).
- **Test:** `TestModelWriteAtTheMeasuredSpeedDoesNotTimeOut`.
- **Cost:** At a slow store, a stalled write of a large object is repeated later than before.
