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

**The pooled target is missed.** Saturation is near scale 3.3, and at 5 goodput is already down to 80, 88 and 89% of the peak. Twice the load was not run. Refusals begin before
the core is saturated: at scales 2.5 and 3, three of six runs had cohorts that were too small. Revocation p99 was 10 to 15 ms in 12 of the 15 runs, and 35, 64 and 90 ms in the others.
