# The overload rules delay calls after ordinary faults

- **Status:** fixed on idle cores. On busy ones, [the tail after an outage](#what-remains) still exceeds 10 s
- **Found by:** An independent tester, a model, within 25 minutes of [the change](../decisions/bounded-retries.md). All four were regressions.

| Symptom | Cause | Fix | Afterwards |
| --- | --- | --- | --- |
| After a network outage of 90 s, a revocation slept for up to 28 s | One unacknowledged segment counted as congestion, and each silent dial then cost up to half the call's age | Only evidence of congestion raises the delay, from 1 to 2 s, and at most doubles it | 2.6 s at most, before the doubling rule was added |
| Behind a proxy, a read of 313 KB never finished on 64 kbit/s | `TCP_USER_TIMEOUT` also applies to a closed window | It ends after 8 KiB of output | The read takes 99 s |
| A paused replica held 1,100 revocations for 60 s, beside an idle majority | A queue notice is never withdrawn | It holds a write for the queue's drain time, and at most 8 s | Drained at 50 s instead of 100 s, as without a fault |
| After an outage of the majority with a full queue, the last write took 18 to 32 s | A late dial at the majority's return counted the whole outage as congestion | The doubling rule. An uncongested link also gets 2,000 retries a second per core, and a new schedule when it becomes congested | See below |

- **Test:** `TestDialTimeoutsSlowAWriteOnlyWhileSomeDialsAreAnsweredLate`, `TestOnlySmallOutputHasALimitOnRetransmissions`, `TestQueueNoticePostponesTheSecondConnection`, `TestCongestionAfterAnOutageStartsWithShortDelays` and `test_overload.py`.
- **Cost:** The bound of 8 s gives up most of the queue notice's gain. At twice the capacity of 10 Mbit/s, with a leader crash at 65 s, one run each:

  | Hold | Acknowledged a second in the storm | Time with almost none | Backlog drained at |
  | --- | --- | --- | --- |
  | Eight times the longest wait, at most 60 s | 214 | None | 196 s |
  | The drain time, at most 60 s | 184 and 183 | None | 206 and 212 s |
  | At most 25 s | 140 | 30 s | 225 s |
  | At most 8 s | 78 | 65 s | 265 s |
  | **Also the doubling rule**, with 13 violations | 78 | 75 s | 275 s |

  A late revocation after an ordinary fault was judged worse than that. A renewed hold would cost 139 bytes per write and renewal, and OpenSSL accepts only four warnings.
  At four times the capacity, the weaker backoff lengthened the time without a leader after the storm from 50 s to 90, 100 and 150 s. Two of those runs ended with 6,302 and 9,034 writes unacknowledged. They preceded the doubling rule, which is weaker still.
- **Expected failure:** None. Only a benchmark at full size, on a limited link or busy cores, shows the storm's pause and the tail.

## What remains

The longest write after an outage of 60 s, in seconds. The first two attempts changed only the server's schedule, which we wrongly took for the cause.

| Open files, revocations a second, fault | `dade5696` | The tester's runs | First attempt | Second | **The doubling rule** |
| --- | --- | --- | --- | --- | --- |
| 4,000, 150, crash | 2.2 | 30.2, 18.2 | 28.4 | 35.8 | 12.4, 4.6 |
| 4,000, 150, pause | 7.4 | 32.4 | 22.0 | 30.5 | 15.6, 4.9 |
| 20,000, 700, crash | 4.8 | 26.5 | 13.3 | 35.6 | 13.9, 9.4 |

In the last column, the first runs shared 6 cores with a test run, and the second had 10 to themselves. The rest of the tail was not traced.
