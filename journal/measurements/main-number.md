# The main number after the work on overload

A model ran these on AMD EPYC guests of 32 cores that ran nothing else. Latencies are p99 in ms, and CPU times are in seconds. Steal is the share of the guest's CPU time that its host withheld.
Each commit used its own benchmark program, and both used the newer commit's workload file. **All three minimums are missed.**

| Workload | [Before](release-figures.md) | Ratio of the medians to 1716145b | Minimum |
| --- | --- | --- | --- |
| `steady.json`, P-256 | 1.46, or 1.58 without steal | **1.54** | 1.6 |
| `reference.json` | 1.16 | **1.19** | 1.2 |
| `million_parameters.json` | 0.94 | **0.99** | 1.3 |

## Every run

Eighteen runs in turn take 90 minutes, which were not available. So **the pairs of `steady.json` did not alternate:** both builds ran at once, on 16 cores each, which they swapped in the second pair. They also precede `c9e190a4`.
The other two workloads alternated, with `reference.json` on 27 cores and `million_parameters.json` on the other 5 at the same time. Before those, a program touched 64 GiB of the guest's memory, so that the host's first page faults did not count against the first build.

| Workload | Seed | Build | Updates per CPU second | Aggregators | Replicas | Revocation | Publish | Violations | Steal, % | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `steady.json`, P-256 | 8101 | 1716145b | 843 | 1,683 | 356 | **722** | **1,258** | **117** | 12.29 | **Failed** |
| | | `ed47dd43` | 1,394 | 959 | 374 | **388** | 768 | **1** | 12.29 | **Failed** |
| | 8102 | 1716145b | 1,061 | 1,388 | 364 | **55.0** | 77 | 0 | 0.11 | **Failed** |
| | | `ed47dd43` | 1,628 | 801 | 341 | 41.5 | 77 | 0 | 0.11 | Pass |
| | 8103 | 1716145b | 1,056 | 1,398 | 364 | **53.7** | 67 | 0 | 0.19 | **Failed** |
| | | `ed47dd43` | 1,622 | 808 | 338 | 35.6 | 63 | 0 | 0.19 | Pass |
| `reference.json` | 8201 | 1716145b | 976 | 319 | 116 | 17.8 | 62 | 0 | 0.12 | Pass |
| | | `c9e190a4` | 1,154 | 262 | 108 | 21.8 | 59 | 0 | 0.05 | Pass |
| | 8202 | 1716145b | 1,016 | 307 | 111 | 17.0 | 64 | 0 | 0.05 | Pass |
| | | `c9e190a4` | 1,180 | 255 | 106 | 21.2 | 56 | 0 | 0.03 | Pass |
| | 8203 | 1716145b | 993 | 313 | 114 | 16.8 | 66 | 0 | 0.06 | Pass |
| | | `c9e190a4` | 1,182 | 256 | 104 | 21.3 | 62 | 0 | 0.04 | Pass |
| `million_parameters.json` | 8301 | 1716145b | 216 | 34.4 | 10.4 | 11.3 | 199 | 0 | 0.12 | Pass |
| | | `c9e190a4` | 207 | 37.5 | 9.6 | 15.4 | 166 | 0 | 0.05 | Pass |
| | 8302 | 1716145b | 222 | 33.3 | 10.4 | 13.0 | 193 | 0 | 0.05 | Pass |
| | | `c9e190a4` | 216 | 35.6 | 9.5 | 12.5 | 171 | 0 | 0.03 | Pass |
| | 8303 | 1716145b | 219 | 33.9 | 10.5 | 13.1 | 174 | 0 | 0.06 | Pass |
| | | `c9e190a4` | 216 | 35.8 | 9.3 | 13.2 | 159 | 0 | 0.04 | Pass |

In the first pair the generators' lag had a p99 of 4.3 and 2.7 s. The new build's violation was a cohort that filled late: 29,324 of 30,000 devices in the first half of a second round.
The four of 1716145b that were read were also late or short cohorts.

The fixes since the earlier figures show no cost beyond the difference between machines: `reference.json` is higher, and the quiet pairs of `steady.json` are 3% lower. No run compared the two builds directly.

## What changed

1. Retained updates are in huge pages.
2. A mirror stream passes up to 1 MiB to the kernel at once. [That was rejected](remaining-costs.md#attempts) because a chunk was the unit of progress. Each partial write now extends the deadline, so the silence timeout needs no faster link.
3. A `tlspsk` connection whose read has filled its buffer continues with one of 260 KiB. That was rejected for the memory of stalled uploads. A process now has at most 64 such buffers.

Prototypes of `dade5696` with changed constants ran side by side on 5 cores each, in rotating positions, with one seed. No run had a violation. These are updates per CPU second on `million_parameters.json`, with 0.20, 0.08 and 1.28% of steal:

| Variant | Three runs | Revocation |
| --- | --- | --- |
| 1716145b | 200, 204, 188 | 16, 14, 25 |
| `dade5696` | 180, 184, 172 | 19, 19, 20 |
| Huge pages: +3% | 185, 189, 178 | 19, 22, 24 |
| **Also large writes and reads: +8%** | 195, 198, 186 | 22, 18, 24 |
| Those and `ledger --adjust-cores`, which [stays off](../decisions/replica-loop.md#why---adjust-cores-is-off) | 203, 209, 195 | 22, 19, 28 |
| The bold row with unencrypted mirror streams, only as a bound | 213, 219, 206 | 19, 19, 25 |

The prototype of large reads also had a poller buffer of 256 KiB, which was not kept. The final ratio of 0.99 matches its 0.97 to 0.99.
Each step ran alone only in runs of two rounds, with 0.78, 0.74 and 0.13% of steal. The first was on memory that the host had not yet supplied, and two variants missed the revocation limit in it, `dade5696` among them.

| Variant | Three runs |
| --- | --- |
| `dade5696` | 87, 151, 162 |
| Huge pages | 87, 162, 176 |
| And large writes | 87, 162, 178 |
| And large reads | 86, 162, 175 |
| And CUBIC on connections with a limit of unsent bytes, such as mirror streams | 84, 157, 168 |
| And polls 30 ms apart at low load | 88, 164, 175 |

**Neither large writes nor large reads show a gain alone in these short runs,** whose uploads are mostly first contacts over crypto/tls, and where the first touch is a larger share. Their 5% in the full runs was not divided between them.

Huge pages were [rejected four times](../decisions/update-path.md#what-failed) on guests that report free blocks of 2 MiB to their host, where a first touch cost 1.7 to 4 ms per MB against 0.5. Such a guest will again be slower until it reaches its peak memory. A process pays that once.

| Also tried, side by side on a third of `reference.json` at the same rates. Its 11 cores were saturated, and every run missed its limits | Change, % |
| --- | --- |
| Profile-guided optimization | +0.5, -1.3, +1.0, and -4 in one pair with a million parameters |
| Huge pages for retention | -0.3 |
| `GOGC=300`, also in the generators | +3, for nearly twice the memory. Not kept |

The first pair of that series, on untouched memory and under `perf`, had generators that lagged by 2 s, and 34 violations against 50 at 1716145b, which were not read. The others had none.

## What stands in the way

**A million parameters: the mirror.** 1.3 times allows all servers 3.5 ms per update, and they use 4.6. With no encryption at all on mirror streams the ratio was only 1.07 to 1.09, so no cipher or library can reach it.
In a profile of two rounds, sending and receiving copies was a third of the aggregators' time apart from first touches. The nearly idle replicas are another 1.0 ms, of which 35% is the scheduler and the monitor thread.
One processor for them gains 5% of all servers' time, and lengthens the tail of `reference.json`.

**The other two: a connection for each turn and each call.** They lack 4% and 1%, and no change that was tried gains that. These are shares in percent of `perf` profiles of `dade5696`, on the shortened reference workload:

| Aggregators, 74% of all | Share | Replicas, 26% | Share |
| --- | --- | --- | --- |
| Handshakes, and P-256 arithmetic without a stack | 31 and 7 | Handshakes | 15 |
| Sending responses, closing and accepting | 15 | Calls, with their signatures | 17 |
| Handling requests, with authentication and the origin's part of mirrors | 18 | Scheduler | 11 |
| Reading requests | 5 | Compactions, probably most of them deferred from the setup | 11 |
| Scheduler | 2 | Log writes, messages sent, and apply | 6, 4, 4 |

A profile of a shortened `steady.json` on a starved machine showed three further costs, none of which was changed:

| Cost | Why it stays |
| --- | --- |
| About 50 calls for quota in each round, by calculation, and an estimated 1 to 2% at full size | Larger blocks lose more of a cohort in a crash. Another transport was not built |
| Stack growth, 2% of the aggregators | Most of it is in the new goroutines of calls over HTTP/2 |
| The monitor thread, 5% of the replicas | A longer timer slack also delays the handover of a processor during a sync |
