# Gateways

## Problem

At ten times the Commons' load the voters saturated, mostly with patients' TLS handshakes, signature checks and audits. More voters would slow every commit.

## Options

- **A replica that never votes.** It is a permanent Raft learner, and runs the code of a follower: it verifies with its own keys, forwards
  proposals to the leader in shared frames, and answers reads from its own state after a ReadIndex round.
- **A stateless gateway** ([patch](../variants/stateless-gateway.patch)). Every 2 ms it fetches the keys for its queued requests from a voter,
  verifies them as a batch, and forwards the writes in one `WriteBatch` that the voter does not verify again. It forwards each audit over HTTP/2.
  It has no key cache, because a patient in a storm calls once. It lacks failover, priorities and limits, so its costs are a lower bound.

`fedfence bench`, per-device, with 15,000 patients in three small studies, and 750 revocations or 750 audits a second for 13 s. Three voters, and no or
two gateways. The three variants ran side by side, three times, on a guest with a load average of 35 to 100. CPU time is that of all processes of the kind, idle
work included, divided by the requests. Only compare latencies within one position of the three.

| Revocations | Voters, µs each | Gateways, µs each | p50 ms | p99 ms | Gateway peak MiB |
| --- | --- | --- | --- | --- | --- |
| No gateway | 1,723 / 1,692 / 2,205 | | 20 / 29 / 8.5 | 80 / 421 / 70 | |
| **Replica** | 800 / 790 / 985 | 1,282 / 1,272 / 1,590 | 21 / 27 / 8.5 | 110 / 143 / 47 | 120 / 124 / 115 |
| Stateless | 1,128 / 1,077 / 1,662 | 1,179 / 1,138 / 1,651 | 35 / 50 / 11 | 153 / 295 / 68 | 74 / 80 / 68 |

| Audits | Voters, µs each | Gateways, µs each | p50 ms | p99 ms | Gateway peak MiB |
| --- | --- | --- | --- | --- | --- |
| No gateway | 1,549 / 1,682 / 1,292 | | 25 / 14 / 40 | 120 / 765 / 404 | |
| **Replica** | 318 / 390 / 267 | 1,303 / 1,456 / 1,149 | 23 / 12 / 34 | 124 / 777 / 932 | 124 / 115 / 137 |
| Stateless | 1,067 / 1,190 / 882 | 1,251 / 1,354 / 1,077 | 47 / 31 / 83 | 217 / 1,199 / 966 | 74 / 78 / 79 |

Three of these 18 runs, one with replicas and two stateless, had one round that was short of its cohort of 30 (invariant 10). An earlier series, at a
load average of 300, is left out: the processes starved, and refused writes with and without gateways.

## Decision

The replica. It halves the voters' time per revocation and cuts that per audit to a fifth, and adds no round trip. It also inherits the
priorities, per-patient limits, holds and read barriers, which the stateless design would have to repeat.

Its costs: all servers together use 10 to 22% more CPU time. A gateway needs a replica's memory and disk at any size, where a stateless one
stays small. It starts by copying the ledger, it holds the links between patients and studies, and the leader sends it every entry, hence the limit of 16.
A patient's rate limit applies at each replica, so it grows with their number.

A gateway is known by its name, which the credential signs. A flag in the membership would change a stored format, and a lost setting could make a gateway a voter.
Gateways count in no majority: not for clocks, Merkle roots, a cold start or the replacement of a disk. Five gateways would otherwise outvote three voters' clocks.

## A backlog that sustained itself

On separate machines, 3 voters and 12 gateways took 17,000 revocations and 5,000 audits a second. Audits queued from the start although the gateways had two
idle cores. After the leader was killed, goodput halved for the rest of the storm, and the revocation p99 was 60 s. These causes were read from
that run's profiles and histories. They were fixed together, so none has a figure of its own.

| Cause | Change |
| --- | --- |
| Two audit slots served about 400 audits a second. An audit computed for 0.3 ms, and so must have held its slot for 5 ms. | Eight slots per core, apart from those of long scans |
| Each slow call went on to the voters, and saturated the new leader's link. | With more than three gateways, clients skip the voters while the gateways are only slow |
| The members' windows together held over a second of writes, so a client's second attempt was committed too. | The members divide three windows among themselves, and a write that two gateways hold gets no third attempt |
| A recovering voter refused a write that the leader had not answered within 0.8 s. | It waits for as long as it sees a leader |

On one machine, with six gateways, 7,500 revocations and 2,200 audits a second and the leader killed, neither build collapsed. The changes lowered the
revocation p99 from 145 to 94 ms, and that of audits from 159 to 96 ms, in one run each.

Skipping the voters [left writes waiting at silent gateways](../bugs/silent-gateways-hide-voters.md), so it now lasts 3.5 s.
