# Training yields to consent writes

## Problem

On three 4-core servers above the Commons' load, revocations took 3.0 s at p99 while the exchange still selected 88% of the devices.
[Process priorities](cpu-sharing.md) cannot help, because much of a device's cost is packets. Aggregators also lost the ledger about ten times each.

## The signal

Only the last two were built. The others were rejected by reasoning.

| Signal | Decision |
| --- | --- |
| The duration of the `Write` handler | It includes elections, holds, throttling and the disk, and lacks the listen queue and the handshakes. |
| The round trip of an aggregator's heartbeat | Heartbeats pass every queue, and go to the leader instead of the local replica. |
| **The wait before a connection's session, and the queueing delay to the leader** | The kernel knows when a connection's first bytes arrived. A replica sends the delay only above 10 ms. |
| **The utilization of shared cores** | A delay shows only once writes are late, and 1% of a storm arrives within two seconds. Utilization leaves room in advance. |

A delay counts only if the shared cores are 75% busy, or the devices' handshakes show a queue too. Otherwise fewer devices would not shorten it.
The link's controller was not reused: it falls by only 30% in the first second, and rises by 2.5% a second afterwards.

## Heartbeats

A heartbeat was cancelled after 500 ms, and with it the consent stream and every commit. Replicas that answered in 600 ms therefore made every view stale.
A slow heartbeat now stays open, and another replica is asked every 300 ms.
