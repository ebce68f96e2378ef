# Stated limits on consent writes

The exchange fails if a revocation is too late, and may refuse one only while no majority is reachable.
The documents of release 1f132b5 stated three narrower limits.

## A saturated link

That release acknowledged a third of 15,000 revocations on 25 Mbit/s. [Pacing](write-backlog.md) fixed it. In one more run of `revocation_flood.json` on such a link, all were acknowledged,
the last after 22.8 s, which is about the time that their bytes need.

What remains is a link that connection requests alone saturate. They use its capacity before any server sees them, and it then drops the replicas' own messages.
No majority is reachable over such a link, so P4 allows the delay. Only the network can filter that traffic.

## Refusals and delays

| Case | State | Evidence |
| --- | --- | --- |
| A busy replica | A `Write` has no timeout, slot or memory to wait for, and is not refused. | Read from the code. The overloaded runs of [two](../bugs/training-delays-revocations.md) [bugs](../bugs/saturated-gateways-delay-pooled-clients.md) include some with waits above 30 s and no violation. |
| A recovering replica | It relays a `Write`. It refuses a `WriteBatch`, which the client takes to another replica. | Read from the code |
| A replica that shuts down | It refuses, as a stopped one would, and the client goes to another within 0.5 s. | Read from the code |
| Shed connections | Only beyond 52,000 waiting at a replica, or fewer with a low limit on open files. The client retries within 2 s instead of 32 s. | `TestOldWriteRetriesEveryOneToTwoSeconds` |
| Dropped connection requests | [Fixed](../bugs/unauthenticated-priority-claim.md): also only beyond that number. | Measured |
| One patient's flood | A revocation that ends a mandate is exempt. | Read from the code |
| Gateways without voters, or paused | [Fixed](../bugs/silent-gateways-hide-voters.md): a voter is tried after at most 3.5 s. | Measured with paused gateways |

While writes arrive faster than all replicas can serve them, some must wait. Replicas serve the newest connection first, so the oldest waits until the overload ends.
The [backlog of an outage](../bugs/slow-drain-after-majority-outage.md) is such a case.

## The hold

A contributor's revocation can wait for 1 s, and then follow a `Publish` that includes the update. It is not acknowledged until then, and a revocation counts only from its acknowledgement.

No design orders every received revocation first and still publishes. A version must be computed and stored before its `Publish`, and each revocation within that time invalidates it.
[Without the hold](fence.md), a storm with a large model and 80 ms between servers published no version, and stalled training is a failure too.
Acknowledging the revocation at once and publishing anyway would break the promise on pinned positions.
