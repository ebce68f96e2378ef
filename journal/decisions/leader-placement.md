# Leader placement, and near servers

## Problem

One leader crash could move the leadership to a site 200 ms away, where it stayed: 22% of the rounds were then on time. That site also took a third of the patients' calls and a quarter of the coordinators.

## The leader

[Sites](../../docs/reference/sites.md#the-leader) has the rule. Only the chosen options were built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What ranks voters | The majority's round trip plus the mean round trip to the other members, silent ones included | The majority's round trip alone: with two sites left it is equal in both, although 95% of the patients are near one |
| Where the preference lives | A register in the probes, highest sequence wins, stored in `leader.json` | A ledger command: it needs a cluster version and a replay rule for a hint, and `init` would be a second source |
| An operator's move | The same preference, naming a replica | A single transfer, which the preference would undo after 5 s |
| Which round trip | The drifting minimum that congestion control uses | The minimum of the last seconds, which `status` shows: a leader whose uplink is saturated would pass the leadership on again and again |

So a route that lengthens in operation moves the leader only as that minimum drifts, at 0.5 ms per second.

## What failed

- The first version required a successor to have repaired its models. Only learners report that, so no real voter was ever eligible, while the simulation passed.
- In `three_sites.json`, the new leader at once transferred to the crashed preferred one, whose last probe was 400 ms old, and refused writes for 2 s.
  A leader now counts as ineligible, and such a transfer is abandoned after 250 ms and three round trips.
- At 20 ms, equally placed voters split the vote repeatedly, and one of six simulated elections took over 1 s. Between sites, the longer log and then the lower name now campaign first.
- At exactly 500 ms plus jitter, no clock is confirmed, because half a round trip is the uncertainty of a sample. So the supported limit includes jitter and the clocks' offset.

## Clients

Most patients make one call in weeks, so a client has no history to rank servers by. It races a TCP handshake to one server of each site, and the Go library uses the winning socket.
That adds no round trip, and a loser costs no TLS handshake. A cluster with one site has no race. Devices' calls to aggregators do not race: the sites' shares of patients
are 50, 45 and 5% in the workloads, and their capacities are equal.

## Aggregators

Heartbeats, the stream, models and commits all go to one replica, the voter in the aggregator's site. A follower answers a heartbeat only once it has applied that position,
so the heartbeat also tests the stream's source. Separate replicas for the two would need a second detector.

## Results

One run of each at full scale, with its own seed and per-device connections. They ran side by side, each on 16 cores of an otherwise idle machine.

| | `three_sites.json` | Limit | `distant_site.json` | Limit |
| --- | --- | --- | --- | --- |
| Result | Pass | | **Fail:** [six short cohorts](../bugs/distant-site-shortens-cohorts.md) | |
| Rounds on time | 100% | 98% | 96.8% | 85% |
| Eligible updates included | 99.7% | 93% | 100% | 93% |
| Publish p99 | 459 ms | 1,000 | 2,033 ms | 3,000 |
| Revocation p99 | 165 ms | 250 | 422 ms | 2,000 |
| Audit p99 | 214 ms | 1,000 | 997 ms | 1,500 |
| Longest consent write | 1.0 s | 4 | 1.9 s | 6 |
| Busiest direction, mean | 30 Mbit/s | 100 | 30 Mbit/s | 100 |

A second pair, with seeds 143 and 144 and a later build with diagnostic logs, both passed. Rounds on time were 99.3% and 96.8%, publish p99 485 and 2,087 ms,
revocation p99 173 and 423 ms, and the lowest cohort fractions 1.000 and 0.992.

At scale 0.2 on a machine with a load above 100, `distant_site.json` passed. `three_sites.json` failed there, with generators that lagged by 6 s, and showed the transfer to a crashed leader.
`commons_sites.json` has not been run. By arithmetic its mirrors need 102 Mbit/s each way once a site is lost, so on its links some copies must stay in their own site.

## Independent test

The tester was a model, on a shared machine with a load average of up to 195.

- **Transfers in a storm.** The links of `distant_site.json`, 6,000 patients, rounds of 8 s, nine `prefer-leader` commands in 65 s, and a partitioned site.
  There was no violation among 4,748 revocations, and `verify` accepted the export. A revocation took at most 2.0 s, or 3.2 s around the partition.
  With the leader repeatedly forced into the distant site, 77% of the rounds were on time and publish p99 was 4.0 s, which miss that workload's limits.
- **The deployment example,** twice, in three network namespaces with a directory as the archive, and without systemd, the portal or link delays.
  With the preferred site's link down for 18 s, a revocation took about 1 s, every round was published, and the leadership returned about 7 s after the link.
  Rounds of 5 s then included 124 to 395 of 400 devices. In the first run, the return also delayed a round by 4 s while two aggregators took the study from each other. The second run did not repeat that.
  Nor did three returns of a partitioned site in `bench`, with 12 studies each, so it is not traced. The likely cause is that a returning aggregator's links recover one by one, and each changes which aggregator reaches the most others.
  Keeping an open round at a coordinator that reaches a majority passed the simulation, and was not merged without a reproduction.
  The manual did not say that maintenance replaces the preference, that the bucket must survive the site, or what an operator sees during the loss.
