# Writes drain slowly after a majority outage on 8 cores

- **Status:** open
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
  Not tried: a restarted replica could defer patients' handshakes until the others have drained.
- **Test:** `TestWriteThatTwoReplicasHoldRedialsSlowlyUntilOneFails` fails without the change. `test/knownbugs/slow_drain_after_majority_outage.py` shows the rest, at 1.6 times the load per core, where the write took 35 s.
- **Cost:** If both holders of a write are paused or partitioned when the majority returns, it waits up to 9 s instead of 6.
