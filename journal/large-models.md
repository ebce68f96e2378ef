# A model of a million parameters

## Problem

`large_model.json` has 2,000 devices per round, each with a download of 4 MB and an upload of 2 MB, beside eight small studies.
The targets are memory within `--memory-budget-mib`, a publish p99 of 250 ms for the small studies, and five times Flower's
56 to 64 updates per CPU second. **The rate is missed: 86, or 1.3 times Flower's best.**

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

## Not tried

BLAKE3 would save 0.7 ms per update, and kernel TLS a copy. [int8 updates](quantization.md) save 13 to 20%. Together they would not reach the target.
