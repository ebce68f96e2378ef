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
