# One table of link health

## Problem

Servers judge their links with eight separate detectors, each with constants chosen for loopback. The `distant-*` bugs come from those constants.
Mirrors need to know within a device's timeout of 1 s whether a peer answers, and would have added a ninth.

## Agreement

- `node.LinkHealth` is one table per process, keyed by peer name. It has no I/O and no goroutines, and takes the time as an argument, so simulations run it.
- Only real calls feed it: `StartCall`, and then `RecordProgress`, `RecordReply` or `RecordFailure`. A call that its caller cancels (`CancelCall`) is no evidence.
- `GetLink` returns the round trip and its deviation, smoothed as in TCP from calls of at most 32 KiB, the throughput of the last larger call, and a state.

| State | Meaning |
| --- | --- |
| unknown | No reply or failure yet |
| healthy | The last call was answered |
| slow | The last large call outlasted the silence timeout, below 1 MiB/s. Only another large call ends this |
| silent | The last call failed, or an open one has made no progress for the silence timeout |

- One backoff, from 100 ms to 3.2 s, says when to try a slow or silent link again. Concurrent failures count once.
- `GetTimeouts` derives `node.Timeouts` without a setting. With R the round trip plus four deviations, at most 500 ms: silence is 400 ms + 3 R, and hedge is 100 ms + 2 R.
  R is 500 ms for an unknown or silent link. Otherwise a link whose round trip grew would never complete the call that measures it.
- No detector may be added beside it.

## What moved onto it

| Earlier detector | Now |
| --- | --- |
| `reachability.go`, series of failed probes | `RecordProbe` and `Link.IsUnreachable` |
| `transferCounts`, which excused a probe behind a sum | `RecordActivity`: a failed probe is no evidence if other bytes arrived |
| `slow_links.go`, failed sums by study and peer | `RecordFailedTransfer`, by peer. Only a transfer of the same size ends it, so a small study does not excuse a link |
| `ledgerLink`'s failure times and its 5 s of avoidance | Heartbeats, under the replica's address, with the table's backoff |

Three rules stay in `coordinator/decline.go`, because they judge a coordinator's own failures and no link: a resignation, a failing step, and a late staging.
Deriving the resignation from silent links was considered, and not built: two stalled mirror calls of an overloaded aggregator would move its open rounds.

The timeouts of collection, quota, commits and the hold use the **base** round trip, the minimum of 4 to 8 s, and not the pessimistic R above.
With R, a paused aggregator on a local network would cost a round 2 s in place of 1 s, and a loaded machine would look distant.
Heartbeats have their own key, because they include the leader's quorum: at 250 ms they would mark a supported link as distant.

## Rejected

Probes alone: [small probes pass on a link that is too slow for a sum](../bugs/collect-timeout-drops-large-shares.md).

The constants are reasoned, not tuned: 400 ms lets a second mirror answer within a device's timeout.
