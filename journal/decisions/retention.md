# Retaining updates in memory or on disk

## Problem

Every accepted update is kept until its round ends, so that it can be subtracted. Memory is fast and limited. On disk,
updates must be encrypted, and each subtraction reads and authenticates whole blocks. They had 256 KiB in these runs, and have 33 KB since uploads are received into them.

## Results

The [method](../variants/README.md#method) is shared. "Disk" is `--memory-budget-mib=0`. No run had a violation.
The machine had 125 GiB of memory, so reads came from the page cache: these are the costs of encryption and system calls, not of a slow disk.

| Series | Retention | Aggregators' CPU, s | Largest aggregator, MiB | Publish, ms | Revocation p99, ms |
| --- | --- | --- | --- | --- | --- |
| Hot storm | **Memory** | 18.7 / 20.1 / 17.8 | 148 / 150 / 146 | 35 / 39 / 34 | 12 / 13 / 10 |
| | Disk | 21.0 / 22.5 / 20.2 | 76 / 78 / 76 | 53 / 49 / 50 | 13 / 14 / 10 |
| Large storm | **Memory** | 11.8 / 11.0 / 11.3 | 377 / 315 / 342 | 252 / 258 / 350 | 51 / 58 / 46 |
| | Disk | 12.3 / 12.5 / 13.0 | 272 / 240 / 275 | 254 / 280 / 322 | 23 / 78 / 22 |

[Large models](large-models.md) has a round of 4 GB, of which most goes to disk.

## Choice

Memory up to a budget of 2 GiB, then disk. Disk alone costs 12% more aggregator CPU time in the hot storm and 4 to 15% in the
large one, and adds 15 ms of lag in the first. That is cheap enough to be the overflow, and for a small machine the only store.
