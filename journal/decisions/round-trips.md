# Round trips of a revocation and a publication

M is the leader's round trip to its majority, A the coordinator's to the most distant aggregator, F that from a replica to the leader, and C a client's to that replica.

## A revocation

The minimum is C + M: the request must reach a server, and a majority must store it. We take 3 C + F + M on a new connection, for TCP, TLS and the request.
C is near 0 in the patient's own site, F is 0 in the leader's site, and with three sites F is usually about M. So a revocation takes one to two times the minimum.
Removing F needs a protocol without a leader.

## A publication

The sums must arrive, A, and a majority must store the model and the record, M. With one rejection by the fence that happens twice: 2 A + 2 M.
A leader that checked the manifest before proposing it could reach 2 A + M.

| Path | Steps | Count | Simulated, every link 190 ms | One site at 190 ms, M = 28 ms |
| --- | --- | --- | --- | --- |
| No revocation | Bitmaps, sums, staging, `Publish` | 2 A + 2 M | | |
| One rejection | Those, then the hold, changes, staging, `Publish` | 3 A + 5 M | 1,550 ms, 2.0 times the minimum | 740 ms, 1.7 times |
| Held first attempt | Bitmaps, the hold, sums, staging, `Publish` | 2 A + 3 M | 960 ms, 1.3 times | 480 ms, 1.1 times |

The figures are means of three rounds at 200 revocations of contributors a second. Each is the time of the `Publish` record plus M for its commit.
The longest revocation took about 970 ms on both paths with equal links, so the early hold costs patients nothing in a storm.

The coordinator holds the first attempt if the round's exclusions so far predict 0.3 or more during three round trips. Within one site that needs about 100 a second at 1 ms.

Not built:

- **The hold beside the staging,** 3 A + 3 M with a rejection. It needs concurrent calls in the coordinator, and gains only where a rejection is already unlikely.
- **Sums in the first pass.** Duplicate uploads make overlaps the rule, so a second pass would still follow, and the sums would cross the link twice.

## Quota

A block of quota costs a round trip. The first sweep left cohorts up to 18% short from 200 ms on, and two changes were tried. Granting the whole cohort at once if every mandate fits filled those studies.
Sizing blocks by the waiting check-ins made the others worse, up to 28% short. The cause was the simulation: each check-in sent its own request, while a real aggregator merges them.
With merged requests every cohort was full without either change, so neither was kept.

## The sweep

`TestEveryRoundIsPublishedInAStormAtAnySupportedRoundTrip` has seven round trips from 0 to 500 ms in three topologies, a jitter of a tenth, 0.1% loss that blocks its connection,
and a link of 10 Mbit/s on which Raft queues behind 200 KB per sum and model. All 63 rounds were published, the slowest 2.2 s after its close, and no revocation took over 3.0 s.
With a hold of 1 s and no early hold, the rounds at 350 and 500 ms used up their contributors unpublished.
