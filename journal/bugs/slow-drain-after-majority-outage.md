# Writes drain slowly after a majority outage on 8 cores

- **Status:** open. The traced cause is fixed, but the whole workload has passed only once on 8 idle cores, in 5.7 s
- **Found by:** `majority_outage.json`.
- **Symptom:** With servers and generators on the same 8 cores, the last write took 25 to 51 s, against a limit of 10 s, and cohorts were short. On 32 cores it took 5.6 s.
- **Cause:** It also occurs with the generators on cores of their own. Two replicas held each write, which still dialed a stopped voter every 3 to 6 s. When the majority returned, the whole backlog therefore opened a third connection.
  During the drain, connections took 56 to 73% of each replica's CPU time, and their handshakes alone 25 to 44%.
- **Fix:** In part. A write that two replicas hold redials after 8 to 9 s, and sooner once one of them fails. A longer delay would exceed the limit if both fail silently.

  Each figure is the longest write of one run, in seconds. Other work loaded the same cores, at a load average of 30 to 230.

  | Set-up | Before | After |
  | --- | --- | --- |
  | Scale 0.5, servers on 3 cores, generators on 9 | 16.4 | 11.0 |
  | The same cut to 62 s, generators on 6 | 9.9, 8.5 | 6.3, and 12.1 with a generator lag of 5.9 s |
  | That workload, all on 4 cores | 14.2 | 7.1 |
  | The whole workload, all on 8 cores | Not repeated | 11.6, with full cohorts |

  Failed attempts: a bound of 20 s for each holder gave 16.2 s in the second set-up. Charging refused check-ins to training's limit gave 13.7 s in the first and 9.2 s in the second, and [starved cohorts](training-delays-revocations.md) elsewhere.
  Two holders both start their newest handshakes first, and so may both pay for one write. A [random order](../variants/shuffled-backlog.patch) gained nothing: 19.8 / 20.2 / 22.9 s against 20.1 / 23.3 / 21.6 s,
  side by side, with the workload cut to 62 s on 8 cores that other work shared, and a generator lag of 2.7 to 7.5 s. In the test's set-up the replicas used 40 CPU seconds and the aggregators 30, while the generators lagged by 9 s.
- **Second cause:** Writes that a replica had held since the outage were committed at only about 1,000 a second. The leader has 1,024 proposals in its log at a time, and each step of their commit, at each replica,
  waited behind a batch of 64 handshakes. The slow commits made clients open further connections, three for each write. The generators used 55 to 65% of the 8 cores, mostly for their side of the handshakes.
- **Second fix:** While the ledger commits and 16 proposals per core wait at a replica, it starts only 200 ordinary connections a second.

  One run each, on 8 cores at a raised priority. Other work loaded the machine, and the generators' lag shows how much.

  | Build | Workload | Longest write, s | Generator lag p99, s |
  | --- | --- | --- | --- |
  | Before | Cut to 70 s | 30.6 | 11.1 |
  | With the changes to quota, and a CPU profile of the generators | Cut to 70 s | 27.0 | Not read |
  | One holder for each write, which redials after 3 s | Cut to 70 s | 25.3 | 7.3 |
  | [One holder](../variants/one-holder.patch), which redials after 9 s | Cut to 70 s | 25.6 | 3.7 |
  | No handshakes during a backlog | Cut to 56 s | 7.1 | 1.0 |
  | The same with one holder | Cut to 56 s | 5.8 | 0.6 |
  | The fix | Whole, at load averages of about 65 and up to 560 | 14.0, 17.1, with full cohorts | 3.3, 6.1 |

  The first guess was that a second holder wastes the survivors' 10,000 connections. One holder gained little by itself, and a write whose holder is paused would wait 9 s in place of 3, so it was not merged.
  [Storm runs](../measurements/storm-runs.md) has two more runs, on a starved host. On 8 idle cores the previous build took 18.6 s.

  At `b3b49ebe`, with a new seed for each run, on 6 cores that a test suite shared. No run had a violation.

  | Workload | Longest write, s | Generator lag p99, s | Result |
  | --- | --- | --- | --- |
  | `--scale 0.75`, the load per core of 8 cores | 7.1, 6.3, 7.6 | 2.1, 0.7, 1.9 | Pass |
  | Whole | 13.8, 10.9, 10.2 | 5.5, 3.2, 3.4 | **Fail** |

- **Test:** `TestWriteThatTwoReplicasHoldRedialsSlowlyUntilOneFails`, `TestBacklogCountsOnlyWhileTheLeaderAnswersAndExcludesAGatewaysWindow` and `TestServerWithABacklogStartsConnectionsAtItsMinimumRate`.
  `taskset -c 0-7 fedfence bench workloads/majority_outage.json` shows the rest. It has no expected-failure test, because its result now depends on the machine's speed.
- **Cost:** If both holders of a write are paused or partitioned when the majority returns, it waits up to 9 s instead of 6.
  A replica whose commits were slow for another reason, such as distance, also took at most 200 connections a second. [Gateways](overdue-writes-flood-voters.md) and [voters](slow-follower-throttles-leader.md) no longer do.
- **Expected failure:** None. Only the benchmark `majority_outage.json` at full size shows it.
