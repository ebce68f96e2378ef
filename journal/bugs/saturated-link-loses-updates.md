# On a saturated link, rounds are late and lose accepted updates

- **Status:** fixed. The throughput is [back at 0.74 of 1716145b's](../decisions/saturated-link-throughput.md), and mirrors allow at most 0.9
- **Found by:** `link_overload.json`, whose servers and devices share 100 Mbit/s, in the [runs before the release](../measurements/release-workloads.md).
- **Symptom:** No fault is injected, but the first versions of 4 or 5 studies lack acknowledged updates, against invariant 13. The coordinators log a loss. No revoked update was published.

  The three runs followed each other closely, on the same 6 cores.

  | Build | Updates on time | Rounds on time | Publish p99 | Longest write | Violations |
  | --- | --- | --- | --- | --- | --- |
  | This one | 1,283 | 2.8% | 28 s | 40 s | 5 |
  | This one | 1,382 | 5.6% | 29 s | 32 s | 4 |
  | 1716145b | 108,633 | 100% | 0.17 s | 0.7 s | 0 |
- **Cause:** The link's limit never engaged. A delay counted as a queue only after two further rises of the round trip, or with many retransmissions.
  A log of each sample showed the queue filling in two steps, to 44 and 116 ms, and then staying at 135 ms with 1 to 3% of the handshakes retransmitted. That passed for [distant devices](round-trip-difference-read-as-congestion.md).
  1716145b has the same detector. Its queue probably fills more slowly, which was not measured. Devices then retried, calls between servers timed out, and a coordinator that heard from no other aggregator published its own share.
- **Wrong guess:** That the mirrors' copies, which the limit does not count, overfilled the link. With the limit engaged, the build was stable.
- **Fix:** A delay of the handshakes also counts as a queue while heartbeats to the ledger take 50 ms longer than usual. The distance to a replica does not change with the devices that connect.
  One rise instead of two would not cover a queue that fills in one step. A pause of the downloads as a probe would cost distant devices their cohorts. Neither was built.
- **Measured:** Several runs at once, each in its own namespace. The short copy has 50 s.

  | Build | Workload | Runs | Result |
  | --- | --- | --- | --- |
  | Before | Short copy, 4 to 8 cores | 7 | 1 collapsed |
  | Before, with the evidence from rises disabled | Short copy, 4 or 5 cores | 5 | 4 collapsed, with at most 7% of the rounds on time |
  | First fix, with the same disabled | Short copy, 4 or 5 cores | 7 | None collapsed. One had 14 of 15 rounds on time, and failed |
  | First fix | Short copy, 4 cores | 3 | All pass |
  | First fix | Unchanged, 6 cores | 5 | All pass, with 46,808 to 49,931 updates and a revocation p99 of 447 to 583 ms |
  | Second fix, with the evidence from rises disabled | Short copy, 4 cores | 5 | Every round on time. Two failed, with a revocation p99 of 1.1 and 1.2 s |
  | Second fix | Unchanged, 6 cores, generator lag of 0.6 to 11 s in this and the next two rows | 5 | All failed, with 86 to 93% of the rounds on time, and 48,869 to 57,315 updates |
  | Second fix | Unchanged, 5 cores, while the host withheld 46% of the CPU time | 3 | All failed, with 58 to 68% on time |
  | First fix | The same, at the same time | 3 | All failed, with 53 to 58% on time |
- **The second fix:** A tester, a model, paused one replica for 50 to 250 ms every 50 to 300 ms on an idle link. The first fix then left a distant study 130 to 317 of its 600 devices.
  Subtracting the heartbeats' deviation restored 603 in both of two runs. That rests on real processes only: no unit test covers the subtraction, and the unchanged workload has not run with it on a quiet host.
  With the first fix, the tester's copies of 90 s passed at scale 0.4 on 40 Mbit/s. At scale 0.2 on 12 Mbit/s they failed, as 1716145b did.
- **After both fixes:** Four of the eleven runs on the starved host, two with each fix, still lacked acknowledged updates (invariant 13). See [below](#the-lost-updates).
- **Cost:** The link then carried under half of 1716145b's 108,633 updates. Each update crosses it again to its mirror, and [needless recalls](../decisions/saturated-link-throughput.md) explain most of the rest.
  Heartbeats that are slow for another reason can limit the cohorts while more distant devices than usual connect. A link that no heartbeat shares still depends on the earlier evidence.
- **Test:** `TestQueueThatFillsWithinOneSampleIsCongestionIfItDelaysHeartbeats`. The workload runs in a network namespace whose loopback has `tc qdisc add dev lo root tbf rate 100mbit burst 256k latency 50ms` and an MTU of 9,000.
- **Expected failure:** None. Only the benchmark `link_overload.json`, beside a build of 1716145b, shows the lower throughput.

## The lost updates

- **Cause:** A share without a source was awaited only while the round could be on time, and only if a tally already showed the loss. Starvation delays an aggregator, its mirror and their tallies together.
  In the simulation, a delay of 5 s of two aggregators lost 7 of 30 updates. The starved host's runs were not traced, so it is an inference that this was their cause.
- **Fix:** The on-time limit is gone. The coordinator repeats the collection, with up to four times the timeout, if a tally shows a missing update or two possible holders are silent.
  It does so while one is ready or has answered within 6 s, until about 9 s before the publication deadline. It also awaits a mirror whose view has not reached the round, and which so could not adopt its copies.
  A [stall of the coordinator](global-pause-drops-accepted-updates.md) or [of the ledger](ledger-outage-drops-accepted-updates.md) is no silence.
- **Wrong guess:** That slow links alone would lose updates in the simulation. They did not before the fix either, in three kinds of delay.
- **Measured:** One run of each build at the same time, on 4 cores each of a machine with a load average of 50 to 80. Neither had a violation, so the workload did not reproduce the loss.
  The fixed build had 48,843 updates and every round on time, and the earlier one 47,224 and 98.6%.
- **What remains:** Two holders that both answer nothing for more than 6 s count as failed.
- **Cost:** After the failure of two aggregators, the open rounds are up to about 7 s late.
- **Test:** `TestDelayAtTheCloseLosesNoUpdate`, `TestMirrorWithALaggingViewIsAwaited`.
