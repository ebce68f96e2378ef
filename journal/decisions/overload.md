# Overload

## Problem

At twice the load that saturates the aggregators, goodput should stay at 90% of its peak, excess devices should get a retry time,
and revocations should stay below 50 ms at p99. The first measurement gave a collapse instead.

## Method

`overload.json` with `--server-cores 1`, on an idle 32-vCPU AMD EPYC guest; see `variants/compare.sh`. At scale 1, one aggregator gets 2,500 check-ins
per second, of which it should select 2,000. Goodput is the number of updates in on-time versions in 21 s. Two or three scales ran side by side.
The generator retries after 100 to 500 ms, whatever the refusal says. An overloaded round selects less than its cohort, so the checker reports
invariant 10. No other invariant failed, except that at pooled scale 8 some studies never published.

## Per-device connections

| Change | Scale 0.8 | 1 | 1.2 | 1.5 to 1.6 | 2 to 2.2 | Slowest round at the last, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Accept and close excess connections (one run) | | 14,032 | | 16,590 | 14,734 | 534 |
| The kernel drops them | 27,190 / 23,829 / 27,193 | 31,982 / 26,643 / 31,976 | | 17,725 / 33,824 / 18,994 | 11,277 / 29,124 / 16,160 | 5,779 / 8,217 / 6,164 |
| **And device work waits in the kernel** | 27,195 / 27,198 / 27,198 | 33,992 / 33,989 / 34,002 | 40,831 / 40,815 / 40,811 | 43,425 / 40,542 / 42,683 | 40,443 / 40,961 / 41,835 | 31 / 45 / 48 |

The core is saturated from about scale 1.1. At 2.2, goodput is 93, 100 and 98% of each series' best other scale, and revocation p99 is 17.7, 16.4 and 17.8 ms.

With three aggregators, in one run each, scale 3 gave 101,945 updates and scale 6 gave 111,879. Revocation p99 was 18 and **80 ms**.
The replicas had one core each too, and scale 6 has 430 revocations per second. The cause was not profiled.
After later changes to the replicas, three runs at scale 6 gave 115,719 / 112,027 / 112,363 updates, and a revocation p99 of **324** / 20 / 38 ms.

1. **Closing a connection is not free.** At scale 3, accepting and closing took 11 of the aggregator's 19 s, because each closed device
   returned within 500 ms. The listen queue is now bounded, and the kernel drops further requests. A device then waits out its timeout, which also slows its retries.
2. **That alone made publication worse.** Hundreds of runnable handshakes kept Go's run queue full. The runtime then polls the network only every 10 ms,
   and takes from its global queue once in 61 turns. Heartbeats and collections waited for seconds, views became stale, and paid handshakes ended in refusals.
   The poller now wakes 16 sessions per core, and waits for an idle core before the next batch (`internal/poller/yield_linux.go`).

The second change alone, on separate machines, with one-core aggregators at 1,200 selected devices per second each, one run each:

| Aggregators | Publish p99 before, ms | After | On-time updates before | After |
| --- | --- | --- | --- | --- |
| 1 | 614 | 83 | | |
| 2 | 5,599 | 76 | | |
| 4 | 17,514 | 134 | 22,025 | 114,797 |
| 8 | 19,464 | 164 | 15,788 | 229,719 |

**Excess devices on their own connections get no retry time.** A retry time needs a TLS handshake, which is most of the cost of a
participation. At twice the load, handshakes for all would take the whole core. Those devices see a timeout, and try another aggregator.

## Pooled connections

An overloaded aggregator refuses check-ins on established connections with a retry time, so that uploads go first.

| Refusal | Scale 2 | 2.5 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Always retryable (one run) | | | 16,184 | 9,907 | 3,762 at scale 8 |
| **Above 2,000 per second, until the next round** | 67,990 / 68,015 / 67,997 | 83,570 / 84,964 / 84,959 | 96,976 / 101,922 / 101,804 | 109,455 / 119,833 / 114,173 | 87,072 / 105,815 / 101,508 |

At first, 850,000 refusals kept the aggregator overloaded by themselves. Longer retry times would not help against clients that ignore them, so the excess now
gets a final refusal for the round. The second row also has unrelated CPU savings, about 35% on pooled traffic, so this change's own gain is smaller than the rows suggest.

With these refusals, saturation was near scale 3.3, and at 5 goodput was down to 80, 88 and 89% of the peak. Refusals began before
the core was saturated: at scales 2.5 and 3, three of six runs had cohorts that were too small. Revocation p99 was 10 to 15 ms in 12 of the 15 runs, and 35, 64 and 90 ms in the others.

## Pooled connections at twice the load

These runs had 14 vCPUs of a guest whose other 18 were busy. Admitted devices do finish, so downloads are not wasted. The time goes to
refusals: each costs about 25 µs, over half of it in the kernel, against about 115 µs for a participation. There were also two faults in the admission.

1. **A busy period of 100 ms is not overload.** It follows every sleep of 10 ms at a utilization of 90%. At scale 3 the aggregator refused
   check-ins in seconds with 17% idle time. After such a period it now sleeps 1 ms, and it refuses only after 250 ms.
2. **Retryable refusals return.** They are now limited to 2,000 in 10 s, instead of in 1 s.

Each option on `overload.json` cut to 13 s and a sixth of the enrollment, beside its control, one run each:

| Option | Scale | Control | Goodput | Decision |
| --- | --- | --- | --- | --- |
| No sleep after overload, and no retryable refusals | 6 | 34,214 | 37,803 | Kept in the form above |
| No sleep after overload, and refusal after 300 ms | 3 | 46,394 | 50,217 | Kept in the form above |
| Send a batch's short responses consecutively, to wake the client less often | 8 | 27,989 | 25,613 | Dropped: wakeups still took a tenth of the time |
| The same with batches of 64 | 6 | 48,110 | 43,900 | Dropped |
| Huge pages for the Go heap | 8 | 30,062 | 32,196 | Dropped: it relies on the allocator's reuse of an advised region, and gains little [elsewhere](device-server.md#pooled-rate) |

The unchanged workload, with the kept changes and those to the [pooled rate](device-server.md#pooled-rate), old and new alternately:

| Build | Scale | Goodput | Revocation p99, ms |
| --- | --- | --- | --- |
| Before | 3.3 | 108,377 / 108,896 / 103,118 | 8 / 34 / 11 |
| | 6.6 | 88,943 / 83,505 | 12 / 17 |
| After | 3.3 | 111,211 | 8 |
| | 4 | 121,200 / 124,382 / 120,546 | 12 / 75 / 10 |
| | 4.6 | 126,695 / 116,422 | 9 / 62 |
| | 8 | 111,427 / 117,791 / 100,892 | 77 / 9 / 98 |

The peak is the cohorts of scale 3.7, so 8 is a little over twice the saturating load. Goodput there is **88, 93 and 80%** of the best run, against 82 and 77% before.
**The target is still missed.** Four of the nine later runs also missed the revocation limit, two of them far below twice the load; the cause was not profiled.
At scale 3.3, three rounds were still too small, against 6 to 22 before.

Per-device goodput, before and after, in one run each: 37,730 and 40,561 at scale 1.2; 34,938 and 39,169 at 2.2; 35,366 and 35,247 at 2.4.
Revocation p99 was 16 and 17, 23 and **93**, and 42 and 23 ms.

Twice the load has 2.5 check-ins per update of the peak. With a participation of cost `c` and a refusal of cost `r`, goodput is
`(c - 2.25r) / (c - r)` of the peak, and 90% needs `r` below `c / 13.5`, about 9 µs. The kernel alone took 14 µs in a profile of the shortened workload. The unchanged
workload does better than these costs predict, which is not explained. A gateway could refuse on the aggregator's behalf until a
retry time. That was not built: it would move the cost to a process that the benchmark does not count.

## After the change to the client's queue

The runs above used an earlier [queue](client-connections.md#a-backlog-on-pooled-connections), whose attempts timed out and retried sooner. At `6fb3a23`, in pairs side by side on an otherwise idle guest:

| Mode | Scale | Goodput | Revocation p99, ms |
| --- | --- | --- | --- |
| Pooled | 4 | 129,066 / 131,343 / 130,544 | 9 / 29 / 11 |
| | 8 | 128,872 / 124,746 / 148,683 | 9 / 9 / **68** |
| Per-device | 1.2 | 40,781 / 40,801 / 40,783 | 14 / **110** / 10 |
| | 2.2 | 52,357 / 48,912 / 64,014 | 10 / 9 / 31 |

The guest became faster during the series, and the lower scales did not saturate the core. So the higher ones are less than twice the saturating load, and these runs do not settle the target.
