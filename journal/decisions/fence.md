# The fence

## Problem

A revocation can arrive between the collection of a round and its `Publish`. The version must not include that
mandate, the round must still end, and the revocation should not wait.

## Options

- **Retry only.** The ledger rejects the `Publish`, and the coordinator collects again.
- **Retry, then hold** (default). After a rejection, the leader queues revocations of the manifest's mandates for one attempt.
- **Hold first.** The same, but before the first attempt if the round's exclusions predict a rejection.
- **Seal.** A ledger entry fixes the manifest, and `Publish` is checked against that entry.

## Results

The [method](../variants/README.md#method) is shared. "Unfenced" counts acknowledged revocations that precede a version that includes them.

| Series | Fence | Publish, ms | Revocation p99, ms | Unfenced | On-time updates |
| --- | --- | --- | --- | --- | --- |
| Hot storm | Retry only | 3,564 / 1,709 / 4,227 | 10 / 10 / 12 | 0 | 9,442 / 15,109 / 9,442 |
| | **Retry, then hold** | 38 / 34 / 38 | 12 / 11 / 14 | 0 | 18,124 / 18,125 / 18,128 |
| | Hold first | 26 / 26 / 34 | 12 / 11 / 15 | 0 | 18,142 / 18,159 / 18,136 |
| | Seal | 30 / 28 / 38 | 12 / 11 / 13 | 32 / 24 / 32 | 18,145 / 18,116 / 18,156 |
| Hot storm, 80 ms | Retry only | 4,915 / 4,911 / 4,649 | 176 / 176 / 172 | 0 | 8,942 / 8,920 / 8,935 |
| | **Retry, then hold** | 1,132 / 1,065 / 1,148 | 392 / 392 / 387 | 0 | 16,918 / 16,786 / 16,913 |
| | Hold first | 1,184 / 1,307 / 1,309 | 393 / 391 / 388 | 0 | 17,192 / 17,190 / 17,201 |
| | Seal | 842 / 804 / 791 | 187 / 182 / 175 | 486 / 492 / 474 | 17,394 / 17,443 / 17,433 |
| Large storm | Retry only | 1,166 / 969 / 739 | 17 / 17 / 15 | 0 | 354 / 353 / 359 |
| | **Retry, then hold** | 294 / 252 / 278 | 31 / 68 / 72 | 0 | 370 / 369 / 372 |
| | Hold first | 388 / 288 / 294 | 86 / 75 / 78 | 0 | 371 / 377 / 375 |
| | Seal | 182 / 172 / 174 | 16 / 14 / 12 | 7 / 4 / 6 | 378 / 371 / 381 |
| Large storm, 80 ms | Retry only | No version | 173 / 172 / 175 | 0 | 0 |
| | **Retry, then hold** | 1,950 / 1,983 / 1,971 | 751 / 735 / 703 | 0 | 253 / 255 / 247 |
| | Hold first | 1,892 / 1,894 / 1,920 | 770 / 758 / 711 | 0 | 364 / 367 / 355 |
| | Seal | 1,271 / 1,228 / 1,240 | 177 / 181 / 177 | 29 / 30 / 29 | 364 / 366 / 369 |

The checker failed every run of the seal, on invariant 3 and most also on 7. In the hot storm at 80 ms, generators lagged
by 0.5 to 1.4 s at p99, and one run of each hold variant had two cohorts that were too small (invariant 10).

## Choice

Retry, then hold. The seal is fastest, but it tells patients "revoked" and then publishes their updates. Retry alone loses
up to half of the updates on a fast network, and all of them with a large model on a slow one.

The hold has a price. A contributor's revocation waits for one attempt: up to 125 ms with a million parameters, and
0.8 s if 80 ms separate the servers as well. That case is near the hold's limit of 1 s. Beyond it the fence behaved as retry only:
still safe, but a storm could abort rounds. [Retries of large models](large-retries.md) addresses that.

Holding first lowered the median lag of the large storm (108 / 84 / 88 ms against 207 / 192 / 161, and 1.1 s against 1.8 s at 80 ms,
where a fourth round then fits the run). It did not lower the slowest round there, and delayed more revocations, so the simpler rule stays.

## Not tried

Larger HTTP/2 flow-control windows. A replica accepts 1 MiB of a request per round trip, so a 4 MB model takes four.
