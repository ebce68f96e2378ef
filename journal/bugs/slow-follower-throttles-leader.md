# A slow follower makes a healthy leader start 25 connections a second

- **Status:** fixed in a reproduction on one machine
- **Found by:** a model, in two runs of `commons.json` on three separate servers with 4 cores, at `dade5696`. Another model reproduced and fixed it.
- **Symptom:** The leader was killed in the storm, and the surviving follower lost 55 to 60% of its CPU time to its host. Acknowledgements fell from 1,300 a second to between 55 and 500, until the third voter returned.
  The longest write took 401 s, with 90 attempts per revocation. The new leader had over a core idle, and started as few as 35 connections a second.
  This is probably also the cause of [the collapse at ten times the load](overdue-writes-flood-voters.md), where a voter's host withheld half of its time. That run has no data to confirm it.
- **Cause:** With one peer left, the leader took that peer's delay and losses for a queue on its own link. The pacer cut the handshakes to its minimum, which could not lower that delay.
  The clients then filled the queues and redialed. A voter with 16 uncommitted proposals per core also started only 200 connections a second, although its cores were idle.
- **Fix:** A handshake crosses the replica's link in both directions, so the pacer takes the lower of the peer's delay and the newest complete handshake's. A voter counts its window as a backlog only after an outage.
  The slow follower needs no rule of its own: a late handshake is hedged, and the leader now answers the hedge.
- **Test:** `TestQueueDelayIsThatOfTheOwnLink` and `TestHandshakesBoundTheQueueDelayOnlyWhileTheyComplete`.
- **Cost:** If only Raft's path is saturated, or if a fair queue lets handshakes pass Raft, nothing paces the handshakes. Only the proposal windows and the connection slots then bound the load.

## Reproduction

    unshare --net benchmarks/overload-ledger results --slow-follower --rate 1300 --storm-seconds 40 --after-seconds 10

The kernel had no `netem`. The follower's packets and those between nodes therefore wait behind random bursts of other traffic, for up to 200 ms each way.
One run each, side by side on 3, 3 and 4 cores, with no stolen CPU time.

| Build | Acknowledged a second, 15 to 45 s | Slowest p99 of 5 s | Attempts per write |
| --- | --- | --- | --- |
| `dade5696` | 57 to 321 | 68 s | Up to 18 |
| Bounded retries, and no limit of 200 for slow commits | 351 to 679 | 75 s | Up to 6.7 |
| **Also the bound from handshakes** | 1,263 to 1,338 | 1.1 s | Up to 2 |

The last run published no version, like [other short storms](../decisions/bounded-retries.md#runs) with rounds of 30 s. A later one, at `cda9b61a` with rounds of 10 s, had 1,218 to 1,328 a second and no violation.
