# What an upload, its mirror and a round cost

## The problem

With [mirrors](mirrors.md), a million parameters cost more than at 1716145b, and 48 aggregators used 4.7 times the CPU of 3.
`perf` with kernel stacks gave the budget in the [roofline](../measurements/roofline.md#one-large-update). AES-GCM was 18% of a large update and copies 17%, and the mirror was a third.

## Method

The machine was an Intel guest with a load average near 60, on which one core reads uncached memory in 0.14 ms per MB, and writes it in 0.2.
Totals moved by a third between runs, so each figure is the profile's row that the step changes. Those of one line are from consecutive runs, unless it says that they ran side by side.

## Large updates

| Step | Row, µs per update of 1 MB | Before | After |
| --- | --- | --- | --- |
| Records that are sealed in the socket's buffer and opened into the payload, also on mirror streams. Side by side, against crypto/tls with one write per record | Sending a copy | 1,470 | 1,120 |
| | Receiving it | 1,180 | 930 |
| Norm without decoding to a buffer | Norm | 210 | 140 |
| The same for the sum, with a vector kernel for the widening | Sum | 375 | 255 |
| `MADV_POPULATE_WRITE` for eight blocks at a time | First touch, per MB, alternating | 740 to 830 | 550 to 640 |
| Parsing only the own cores' lines of `/proc/stat` | Utilization | 65 | Below 25 |

Mirror streams keep TLS 1.3. crypto/tls authenticates both nodes, and `tlspsk.TakeOver` continues with exported secrets. `--psk-resumption=false` keeps them on crypto/tls.

### A cipher of our own

With the mirror, each uploaded byte passes AES-GCM three times, and crypto/cipher uses only 128-bit vectors. `variants/vector-gcm.patch` uses VAES, verifies a record before it decrypts it,
reads and writes the payload directly, and prefetches the next record. Its tests compare every length up to 800 bytes, and those around a full record, with crypto/cipher.

| µs per MB | crypto/cipher | The variant |
| --- | --- | --- |
| Cached records | 265 to 330 | 135 |
| Sealing and opening uncached memory, alternating | | 165 and 185. Without the prefetch, 220 and 250 |
| Sending and receiving a copy, and receiving an upload, in runs of different loads | 1,120, 930 and 1,020 | 670, 630 and 790 |

It would save roughly a sixth of a large update. **It was removed,** because the project builds on well-kept libraries, and ships no cryptographic primitive of its own.
The attempts under [What failed](#what-failed), and the profiles of small updates and many aggregators, were measured with it.

### The allowance for publication

`million_parameters.json` lasts for five rounds of 25 s and 2 s more. With a fixed allowance of 900 ms its fifth round closed after the end, so a fifth of the work did not count,
and any study with rounds of 30 s had 3% fewer than at 1716145b. The allowance now starts at 300 ms. It grows once two publications in a row have exceeded it, and shrinks by 100 ms in every 16th round.
A change moves all later rounds against the existing appointments, so it is rare, and it starts low because an early device keeps its round and a late one misses it.

| 160 s without faults, once | Period, s | Lowest cohort | Connections per update |
| --- | --- | --- | --- |
| `distant_site.json` at scale 0.1, with 900 ms | 30.9 | 1.000 | 3.18 |
| The same, side by side, with the new allowance | 30.5 | 1.000 | 3.14 |
| `three_sites.json` at scale 0.05 | 30.3 | 1.000 | 3.63 |

## Small updates and rounds

| Step | Row, µs per update of `steady.json` at scale 0.15, and then 0.25 | Before | After |
| --- | --- | --- | --- |
| A tally is a journal, and mirrors get only its new bytes | Sending tallies, in ms per aggregator and second | 4.3 | 2.3 |
| Small updates wait in the log, and are added 32 at a time | Sum | 9 | 2 |
| A batch ends with the device port's poll, or at 512 KiB. Its other members need no timer | Not measured alone | | |

Whole tallies were also a large part of a link between sites. By calculation for `commons_sites.json` after the loss of a site, updates take 49 Mbit/s each way, whole tallies took 42, and their changes take 0.3.

At scale 0.25, deciding an upload then costs 35 µs and its mirror 55, of which about half is per batch. No function below them has more than 2 µs, other than the kernel's send.

## Many aggregators

With 48 aggregators at scale 0.05, each used 41 ms per second. Devices took about 7, HTTP/2 calls 12, the scheduler and the runtime's monitor thread 8, and files 2.

| Step | Its row before, ms per second |
| --- | --- |
| Two probes a second instead of five, above 15 nodes | 3.5, estimated from the number of calls |
| Ownership compares all pairs only if some link is faulty | 0.6 |
| An unchanged server list is not encoded again, and the compressor of downloads is reused | 0.3, 0.2 |
| Files are written between two heartbeats, and `/proc/stat` is read with a raw call. A blocking call wakes the monitor thread, which then polls until the process is idle | 3.3 for the whole thread |
| The device port sleeps on a kernel timer, because each Go timer wakes the monitor twice. Its sweeps share the wakeups of heartbeats, and its check for unsent output is a raw call | The timer alone: 205 wakeups a second against 221, at 20 large updates a second |

## Results

These are `a849ea0c` and 1716145b on an AMD EPYC guest of 32 cores. Several runs shared it, each on cores of its own. The build has the other changes of its time too. No run in the table had a violation.

| Run | 1716145b | New | Goal |
| --- | --- | --- | --- |
| `million_parameters.json`, three pairs with new seeds, side by side. Updates per server CPU second | 179, 198, 212 | 157, 189, 206 | 1.3 to 2 times. **Missed, with 0.88 to 0.97** |
| `large_model.json`, once | 266 | 314 | |
| `large_model_storm.json`, once | 42 | 53 | |
| `many_studies.json` on 8 cores, once. Publish p99 | | 270 ms | 250 ms. **Missed** |
| `aggregator-scaling` with 16 aggregators, once | 85%, earlier | 97% | 90% |

`aggregator-overhead` gave 0.92 cores for 3 aggregators and 2.85 for 48 at scale 0.25, and 0.32 and 1.51 at scale 0.05. **That is 3.1 and 4.8 times, against a goal of 3.** Calls between nodes on HTTP/2 were the largest row of the profile, and were not replaced.

The first pair was the worst. Its guest had never touched its memory, and mirrors double the retained bytes, which is the likely cause.

## What failed

| Attempt | Result |
| --- | --- |
| Waiting for a whole upload with `SO_RCVLOWAT` | Receive calls 314 µs against 334, side by side, and the same total. It may gain on slow links, which was not measured |
| `sendfile` from shared memory for a mirror's records, because the kernel clears each page that it copies into | 720 to 810 µs per MB against 690 to 720, in a C program. The clearing only takes the cache misses that the copy would |
| Reno in place of BBR between near aggregators | A fifth less in that program, but 440 µs against 360 in the aggregators, side by side |
| Chunks of 512 KiB on a mirror stream | 1,302 µs against 1,305, side by side |
| Huge pages for retention, for the third time | A first touch of 2.1 to 2.9 ms per MB, and 8% faster reads |
| Calling the noise's generator directly | 241 ns per value against 249 |
| Extending a batch while it grows, by up to 15 ms | It changed the timing of two simulations that pass only with most seeds. The end of the poll closes a batch as well |

Not built: moving a device's first connection to the faster records, for about 3% of a large update, needs its traffic secrets from crypto/tls's key log.
A table-driven noise sampler and a norm per received block would each gain about 2%.
