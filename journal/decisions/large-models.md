# A model of a million parameters

## Problem

`large_model.json` has 2,000 devices per round, each with a download of 4 MB and an upload of 2 MB, beside eight small studies.
The targets are memory within `--memory-budget-mib`, a publish p99 of 250 ms for the small studies, and five times Flower's
56 to 64 updates per CPU second. The first design reached 86. [Fewer bytes](#fewer-bytes) has the present one, against a later target of 160.

## Roofline

Five times Flower leaves 3.1 ms per update. On this processor AES-GCM over 6 MB takes 2.1 ms, and SHA-256 over the
signed 2 MB takes 1.4 ms. With standard TLS and signed updates the limit is thus 285 per second, before the kernel copies a byte.

The profile of a single round, small studies included, has 39 s in the aggregators:

| Work | Seconds |
| --- | --- |
| Copies. In a second profile, three quarters of them were into retained memory, whose first touch is slow in a virtual machine | 13.0 |
| System calls | 7.6 |
| AES-GCM | 4.7 |
| SHA-256 | 3.7 |
| Norm and sum | 1.3 |

Later rounds reuse the retained memory, so a run of two rounds understates the sustained rate.

## Results

The machine was an idle 32-vCPU AMD EPYC guest, per-device. No run had a violation. The series are those of `variants/compare.sh`.

| Series and commit | Budget, MiB | Largest aggregator, MiB | Updates per server CPU second | Publish p99, ms | Slowest round, ms |
| --- | --- | --- | --- | --- | --- |
| `large-model`, `cc936cf` | 2,048 | 1,479 / 1,456 / 1,459 | | 125 / 112 / 127 | 131 / 136 / 137 |
| | 512 | **603 / 566 / 606** | | 130 / 116 / 133 | 147 / 142 / 171 |
| `large-only`, `497f073` | 2,048 | 1,493 / 1,491 / 1,458 | 72 / 87 / 86 | | 566 / 147 / 233 |
| | 512 | 433 / 436 / 436 | 74 / 79 / 77 | | 549 / 135 / 160 |

`large-only` omits the small studies, whose cheap updates would inflate the rate. Its two runs shared a disk. The 566 and 549 ms
occurred at the same moment, and their cause is unknown. In `large-model` no round of any study took more than 171 ms.

## The budget

The budget first covered only updates. Reserving an eighth of it for the heap was a wrong guess: the heap holds sums of
8 MB, copies of the model and their garbage, about 220 MiB whatever the budget. The reserve is now a fixed 224 MiB. It is an
allowance, not a limit: several such studies, or tens of thousands of connections, need more.

## Fewer bytes

`million_parameters.json` has five private rounds of 2,000 devices in 25 s, per-device. Each run had priority on 6 of 32 busy vCPUs, or two shared 10. None had a violation.

| Build | Load | Updates per server CPU second |
| --- | --- | --- |
| Before | 80 updates a second | 78 |
| After | 80 updates a second | **143 / 142 / 138, which misses 160** |
| After | 200 updates a second (`--scale 2.5`) | 200 / 204 / 209 |

The two loads differ by 3.6 ms per further update, which is 280 per CPU second. The other 33 s of a run do not depend on the load: the nearly idle
replicas take 13 to 15 s, and the aggregators' scheduler and runtime monitor about 8 s. By interpolation, 160 needs about 100 updates a second.

The roofline follows from `perf` profiles, in ms per upload in the aggregators. "Before" had 600 devices in rounds of 10 s.

| Work | Limit | Before | After | Change |
| --- | --- | --- | --- | --- |
| AES-GCM and system calls, download | 0.7 ms per MB | 3.0 | 1.4 | [F16 weights](quantization.md#blocks-with-a-step) |
| The same, upload | 1.0 ms per MB | 2.1 | 0.5 | 4 bits per parameter |
| SHA-256 | 0.75 ms per MB | 1.6 | 0.4 | The same |
| First touch of retained pages, in the first round only | | 1.7 | 0.45 | The same |
| Copies | | 1.05 | 0.33 | Fewer bytes, and two fewer copies: an upload is received into the blocks that retain it |
| Decoding, norm and sum | | 0.65 | 0.37 | Eight updates per pass over the sum. `BenchmarkAddBatch`: 0.48 to 0.56 ms alone, 0.25 to 0.33 ms in a batch |
| Handshakes | | 0.45 | 0.35 | |
| Noise | 0.22 s per round | | | Unchanged: it is 2% of a run |

F16, 8-bit updates and the removed copies together took the 600-device run from 53 to 81. They were not run alone. At half the bytes, copies fell from 3.7 to 1.4 s, so their removal gains about 0.5 s of 36.

| Rejected | Result |
| --- | --- |
| Socket buffers of 256 KiB in place of 64 | 140 |
| No huge pages for retention | 142 |
| An occupied processor that keeps the aggregator's runtime monitor slow (`variants/aggregator-monitor.patch`, at `c0eb81c`) | 138, beside 138 without it |
| Touching the retention budget at the start | Not built. It would move the cost out of the timed phase, and make every aggregator take 1.4 GiB |
| 8-bit downloads | Not built. About 158 by the table, and every client would need a decoder for a format that is not plain safetensors |
| BLAKE3 for the payload | Not built. At most 0.4 ms, and Python's standard library lacks it |
| Kernel TLS | The test kernel does not offer it |

## Eight bits each way

`1f132b5` had fallen to 119. Its profile matches the table above, except for `memmove`: 22% of the aggregators' time in a run of 53 s. After the first round that function takes 4 to 6%,
so the rest is the first touch of retained pages. On this guest a fresh huge page costs 3.4 to 4.1 ms per MB, and ordinary pages 0.5 to 0.7. That is the likely cause of the loss,
and it depends on the guest's memory. The build that reached 142 was not run again.

All runs below shared a machine with a load average of 100 to 400. The rows of a block ran side by side.

| Runs of 53 s | Aggregators' CPU, s | Replicas' |
| --- | --- | --- |
| `1f132b5` | 27.0 | 6.0 |
| [8-bit downloads, and 8-bit updates in place of 4](quantization.md#every-size-without-shrinking) | 29.9 | 6.0 |
| | | |
| The same | 30.9 | 6.1 |
| And no huge pages | 26.2 | 6.1 |
| And [timer slack](replica-wakeups.md#timer-slack) | 24.6 | 5.3 |

Prefetching took the decoding kernel from 0.84 to 0.37 s. Together, in updates per server CPU second of the whole workload:

| Run | `1f132b5` | **8-bit updates** | 4-bit updates, which shrink |
| --- | --- | --- | --- |
| Rounds on time | 128 / 124 / 141 | **142 / 136 / 151, which misses 160** | 178 in the third |
| Late rounds, from the machine's load | 84 / 30 / 126 | 89 / 88 / 120 | not run / 72 / 152 |

An uploaded byte costs about twice a downloaded one, because it is also hashed and retained. SHA-256, AES-GCM, system calls and copies are now 62% of
the aggregators' profile, and the nearly idle replicas a fifth of the total. A faster hash for the payload would change the signed format, and was not built.

## Less work per byte

Three alternating series of `million_parameters.json`, on an 8-core guest that ran nothing else, on a busy host. All runs passed. **160 is still missed.**

| Build | Updates per server CPU second | Aggregators' CPU, s | Replicas' | Revocation p99, ms |
| --- | --- | --- | --- | --- |
| Before | 88 / 90 / 86 | 84 / 82 / 86 | 27 / 26 / 27 | 26 / 23 / 19 |
| **`88a8957`** | **109 / 111 / 117** | 63 / 61 / 58 | 25 / 26 / 24 | 19 / 20 / 17 |
| And one processor for a nearly idle replica | 111 / 121 / 121 | 67 / 61 / 61 | 20 / 19 / 19 | 33 / 23 / 22 |

The second row also has that commit's changes to the device port. On 8 cores of a shared guest, the first build gave 100, and a later one 118 and 155 within minutes. The host's load thus matters as much as these changes.

The next table has ms per update in the aggregators, from one `perf` profile of each build. They ran on different guests, at 88 and 134 updates per CPU second, so small differences mean nothing.

| Work | Before | After | Change |
| --- | --- | --- | --- |
| Download: AES-GCM, copies and sends | 1.74, of which 0.68 in page allocation | 0.50 | [Half the bytes](quantization.md#compressed-downloads) |
| Upload: receive calls | 0.84 | 0.70 | A receive window of 1 MiB from the start |
| Upload: AES-GCM | 0.36 | 0.38 | |
| Upload: the copy, with the first touch of retained pages | 0.31 | 0.65 | None. The second guest's host supplied pages more slowly |
| Upload: a timer for each block | 0.07 | 0 | Only while waiting for the budget |
| Hash | 0.98 | 0.38 | BLAKE3, as an optional encoding. Python devices keep SHA-256, since their standard library lacks it |
| Decoding, norm and sum | 0.64 | 0.36 | 32 updates per pass, added in int32 within the L1 cache |
| Handshakes and signatures | 0.66 | 0.62 | |
| Noise | 0.17 | 0.19 | |

**Roofline.** AES-GCM, the hash, the sum, handshakes and noise add up to 2.1 ms on this processor, which is 470 per CPU second. The kernel's TCP and the copies make it 3.8 ms, or 265.
The rest depends little on the load: 2.6 ms in the three nearly idle replicas, and about 2 ms in the aggregators' polling, scheduler and calls between nodes. 160 allows 6.25 ms in all.

| Rejected | Result |
| --- | --- |
| One processor for a nearly idle replica (`variants/idle-replica-processor.patch`) | 2 to 9% above, but every run had slower revocations, and a storm would begin on one core |
| Huge pages for retention | 97 and 93 in runs of 52 s, against 102 and 114 |
| Populating retention in steps of 1 MiB | The aggregators used 27.7 and 26.7 s, against 29.1 and 26.9. With the larger receive window instead, 26.7 and 24.8 |
| A faster noise sampler | Not built. At most 2%, and recorded histories would need the old one |
| AES-GCM with VAES | Not built. It needs a TLS record layer of our own, for at most 0.4 ms |
