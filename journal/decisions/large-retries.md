# Publication retries of large models

## Problem

A retry collected 8 bytes per parameter from each aggregator, and staged the whole model again. For 16 million parameters on
1 Gbit/s that takes several seconds, and a hold lasts at most one. With one contributor revoking per second, every attempt was rejected.

## Options

| Option | Verdict |
| --- | --- |
| A longer hold | Revocations would wait for seconds. |
| The difference between two model files | Not built. Removing an update changes the total weight, and so about 18 bits of every float32 in a private study, by calculation. |
| Replicas compute and fsync each candidate from a sum in memory | Not built. The fsync of 64 MiB alone took 0.33 to 0.37 s. |
| Commit first, and store the model afterwards | A published model would be less durable than its entry. |
| **Differences of sums, which replicas store as they are** | Below. |

- An aggregator answers a repeated collection with the difference from its earlier reply, bit-packed. One private update of the largest model then takes 12.7 MB, against 134 MB for a sum.
- A candidate above 8 MiB is staged as a **derivation**: the noisy sum at first, and one difference per retry. A replica checks the first against the model's hash.
  It computes the published model when it is first needed, and only then deletes the terms. Later terms go only to the majority that has the first.
- Packing and the optimizer use all cores. On one they took 73 and 187 ms.
- If a retry still outlasts a hold, the next hold begins just before staging. A hold that ends before `Publish` protects nothing.

## Results

One round of 16 million parameters and 46 devices, with one revocation per second from 2 s before the close. All servers and devices share one link of 1 Gbit/s.

| | Result | Longest revocation | Coordinator's peak memory |
| --- | --- | --- | --- |
| Before | Aborted 19 s after the close, when fewer than 20 contributors remained | 0.27 s | 3,638 MiB |
| After | Readable after 3.9 s. The rejected attempt took 2.8 s, and the retry without four updates 0.89 s | 0.74 s | 2,030 MiB |

That is one run of each. Both missed invariant 10, with 35 and 45 of 46 devices selected while downloads saturated the link.

With 2.2 million parameters, 500 revocations, crashes of the leader, an aggregator and all replicas, and a wiped disk, all rounds were on time, with six retries and no violation.

`TestLargeModelIsPublishedAtOneRevocationPerSecond` separates two of the changes on a virtual clock. Without derivations neither of its cases
publishes. Without the late hold, the case with a slow collection does not.

## Three rounds

`largest_model.json` has a model of 64 MiB, rounds of 180 s, and one revocation per second throughout. All servers and devices shared one link of 1 Gbit/s, on a
busy machine without priority. With [fewer bytes](quantization.md#blocks-with-a-step) the link carries a cohort that outlasts the revocations. Both runs passed the checker.

| Cohort and update | Rounds on time | Slowest publication | Retries | Longest revocation |
| --- | --- | --- | --- | --- |
| 180, 8 bits | 3 of 3 | 3.2 s | 0.71, 0.62 and 0.83 s | 0.30 s |
| 220, 4 bits | 3 of 3 | 4.5 s | 1.02 s (rejected), 0.69 and 0.86 s | 0.64 s |

A transfer of a model between nodes used to have a fixed timeout, 2 minutes between replicas. It now ends only when no byte has moved for the timeout.

## Limit

The late hold was later replaced by [a renewed one](../bugs/slow-retry-starves-publication.md). The rest of this section describes the late hold.

The sum of updates without privacy has more bits, so their retry at the largest size exceeds a second. Progress is then a matter of chance: an attempt succeeds
if no contributor revokes before its staging begins. In a trial with random payloads, which the checker cannot regenerate, 80 devices and rounds of 60 s,
all three rounds were published, after at most 6.6 s. Two of them missed the 3 s that such a round allows. The longest revocation took 0.73 s.
