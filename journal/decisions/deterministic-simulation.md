# Deterministic simulation

## Problem

The faults that matter are rare orders: a revocation between two steps of a publication, a vote after a
rollback, a reply lost after its commit. Real processes reach them too rarely and never twice, a
partition of minutes takes minutes, and SIGKILL loses no unsynced write.

## Options

Only the chosen one was built.

| Option | Why not, or why |
| --- | --- |
| Real processes with failpoints | Not reproducible, and no faster than real time. They remain for what needs a kernel. |
| Goroutines under `testing/synctest` | Time is simulated, but the order of goroutines is not, so a seed does not reproduce a run. |
| A separate model of the protocol | Checks the design and not the code. |
| **The production logic without I/O, on one event queue** | A seed reproduces a run, which `TestSeedReproducesRun` checks. The price is an `Environment` interface in each package that decides. |

## Design

`internal/replica/replicasim` hosts the replica's core, Raft log, storage layer and Pebble ledger. One
queue orders all events, and one seeded generator draws every delay and fault. A crash replaces the
disk with its synced part. Log segments and retention are 8 KiB, so a 20 s run rotates, compacts and sends
snapshots. Its faults stay within the fault model: any number of crashes, pauses and partitions, but
lost data and wrong clocks on a minority only. Every answer is checked against the earlier acknowledgements as it arrives.

`internal/simulation` adds the model store, views, aggregators, coordinators and devices. The
coordinator is straight-line code with blocking calls, so each task is a coroutine (`iter.Pull`) that
yields at a call. A hook before each call lets a test crash, pause or revoke at a named step. The
random schedule uses that hook too, because uniform timing rarely hits the milliseconds of a publication.

Every run, scripted or random, ends with the same check, which shares no decision with the servers:

- every acknowledged record is at its position, and no replica ever showed a fork;
- a replay of the log finds the current epoch, the head as parent, and covering mandates in each `Publish`;
- every replica has every model, equal bit for bit to a fresh sum of its manifest's updates;
- no device was admitted 2 s or more after its aggregator's last confirmed read.

A random run must also publish two more versions of each study once its faults stop.

## Bugs

| Bug | Found by |
| --- | --- |
| The best log belonged to a learner, so no leader was ever elected | Seed 967 of the replica simulation; see [recovery](recovery.md) |
| A rolled-back leader kept its Raft ID and voted without its models | The scripted recovery scenarios, fixed in `85fee0a` |
| Reads hung for good after the last peer was removed | Reading the Raft library, then reproduced in the simulation. No random schedule changes the membership on request. |
| With two of five replicas rejoining as learners, two clocks that were a year fast formed a majority of the three voters. Ledger time jumped a year, which expires every mandate and stops all rounds for good. Learners now count. | Seed 25658 of the exchange simulation, the only failure among seeds 0 to 99,999 at `c6d90ac`. All 100,000 pass at `16dd4cf`. |

[Mutations](../measurements/mutation-check.md) show that the exchange simulation can fail.

These bugs were outside what is simulated:

| Bug | Found by |
| --- | --- |
| A start on a full disk panicked inside Pebble, and a failed flush was retried about 900 times a second | A full tmpfs, and injected `ENOSPC`. The earlier test only set the reported free space. |
| A truncated ledger table was not treated as corruption (`f93f284`) | Not recorded. Simulated corruption damages only the log. |
| The end of a model was dropped when a slow device's connection closed | Reading `crypto/tls`, then a rate-limited link |
| A 4 MiB batch of empty writes decoded to 180 MB | Checking the documented memory limit against a running replica |

## Limits

Signatures, TLS, HTTP and the goroutines that host the logic are not simulated, so data races are not
either. The consent stream is polled. The simulated host of the aggregator restates the heartbeat and
stream loops of `aggregatornode`, and can drift from them.
