# The device server

## Problem

The main number is updates per server CPU second, and three quarters of that CPU time is the aggregators'. Under net/http,
waking threads and growing stacks cost more than half as much as the TLS handshakes, and idle connections held
3 GB of buffers. [Roofline](../measurements/roofline.md) has the limits.

## The poller

`internal/poller` collects socket events every 10 ms and serves them together, on reused goroutines. An idle connection has
no goroutine and no buffer. TLS is still `crypto/tls`. `reference.json` shortened to a third at the same rates, one run each:

| Variant | Per-device | Pooled |
| --- | --- | --- |
| net/http | 464 | |
| Poller | 674 | |
| **Poller and batch verification** | 722 | 1,225 |
| The same with an interval of 20 ms | 732 | |
| The same with GOGC=400 | 713 | |
| `--floor` | 496 | 1,248 |

## Later changes

The machine's load moved whole runs by more than these gains. The three aggregators of a run get equal traffic and
differ by at most 3% in CPU time, so each variant ran on one aggregator, beside an unchanged one. The workload was
`reference.json` shortened to a fifth at the same rates, per-device, on 20 vCPUs of a loaded guest. The pooled column is
`peer_comparison.json` for 21 s, the variants side by side. Each figure is one run, as the change in aggregator CPU time.

| Change | Per-device | Pooled | Decision |
| --- | --- | --- | --- |
| [Signatures in vector lanes](signature-lanes.md) | not separated | -18% | Kept |
| A ballast of 128 MiB | -7% | | Kept. It costs 100 to 140 MiB of memory, taken from the retention budget |
| A ballast of 512 MiB | -5% | | No further gain |
| GOMAXPROCS fixed at 2 instead of 4 | -9%, -6% | -11% | No reserve for a peak |
| GOMAXPROCS fixed at 1 | | -21% | The same |
| Governor: double at a delay of 30 ms or 90% utilization | +2% (separate runs) | -13% | Too eager: every burst doubled the cores |
| Governor: grow by half at 30 ms or 90% | -2% | | |
| **Governor: grow by half at 50 ms or 97%** | -5% | | Kept |
| The last response and the FIN in one packet | -1% | | Within the noise; dropped |
| Yield before each send, so that sends are consecutive | -1% | +2% | Dropped |
| An interval of 20 ms | -5% | -4% | Dropped: an upload on a new connection takes up to three intervals, and must arrive within 100 ms |

The ballast result contradicts the GOGC row above, which compared separate runs and could not resolve 7%.

Spare cores cost CPU time because the scheduler wakes all of them for each batch, and a connection's state then moves between
their caches. The governor never exceeds the configured GOMAXPROCS. Its price is up to 50 ms of delay for each step
up, more during a garbage collection. The aggregator reports overload only once it has all of its cores.

## Result

Updates per server CPU second before and after the later changes and those to [the ledger](../measurements/consent-writes.md), run alternately on 20 vCPUs
while the other 12 were saturated. That load lowers both columns: a quiet machine gave 679 and 4,409 before. No run had a violation. The
per-device runs of both columns missed the revocation limit of 50 ms, with a generator that itself lagged by 12 ms or more.

| Workload | Before | After |
| --- | --- | --- |
| `reference.json` shortened to a fifth, per-device | 571 / 572 / 561 | 693 / 679 / 660 |
| `peer_comparison.json` for 21 s, pooled | 3,254 / 2,886 / 2,792 | 4,123 / 4,188 / 4,312 |

## Pooled rate

Each variant ran beside its control on `peer_comparison.json` for 21 s, pooled, on 14 vCPUs of a loaded guest. Each figure is one run, as the change in aggregator CPU time.

| Change | Pooled | Decision |
| --- | --- | --- |
| Batches of 16 or 8 events instead of 64 | -5%, -3% | Showed that one worker per event leaves stacks and buffers cold |
| **Workers take sessions from a queue, and another starts only when one blocks** | -4% | Kept |
| **Signature table entries selected with masked vector loads** | -4%; -7 to -10% of a verification alone | Kept. The second figure accounts for only 1% |
| The poller sends a batch's responses consecutively | +1% | Dropped: wakeups fell from 10% to 6%, but the buffers were cold |
| The same for short responses only | +2% | Dropped |
| Huge pages for the Go heap | -2%, 0%, 0%, -3%; per-device +1% | Dropped |
| Non-temporal stores for retained updates | -2%, -1% | Dropped: too little for more assembly |
| A signature waits 15 ms for its batch instead of 5 | -1% | Dropped |
| An interval of 15 ms | -2% | Dropped |

On the unchanged workload, alternately, updates per server CPU second rose from 5,263 / 5,163 / 5,039 to 5,481 / 5,210 / 5,221. That is 3%, and **the target of 6,900 is missed**.

Per-device `reference.json --scale 0.4` ran old and new side by side, which overloaded the 14 vCPUs: all four runs missed their expectations and violated invariant 10.
One pair gave 641 for both. In the other the old build collapsed to 81, with a generator lag of 23 s, and the new one gave 646. This shows no loss, but is no clean comparison.

## What remains

Per-device, the TLS handshake is about half of an aggregator's time. P-256 arithmetic is about 17%, and the key schedule with its
allocations about 10%; `crypto/tls` has no hook for either. The kernel has 24%. Pooled, the kernel's send path has
30%, a third of it to wake the load generator, which a real network would not charge to the server.
