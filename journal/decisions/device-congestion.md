# Device retries in a congestion

## Problem

On separate machines, a short run of the Commons saturated the packet processing of its 32 aggregators, and did not recover.
Devices opened 5.7 million connections in 150 s for 445,000 selections, and the report counted 5.2 million attempts without an answer.

No budget grew with the number of servers, and devices do not hedge. The amplifiers were these:

- A check-in made up to five attempts. Each timed out after a few seconds, and so lost its position in the aggregator's queue.
- The budget was per study, so a device in many studies was never silent.
- The backoff over rounds stayed below the appointment's delay. A device with a near appointment, or with none, returned in every round.
- Python's retries omitted the token, so an aggregator could not decline them before the key exchange.

## Design

A check-in may time out or be shed twice. The first attempt keeps its short timeout, which leaves a dead aggregator, and the second waits for a
quarter round. After that, all of the device's studies pause for half a round, and the backoff over rounds grows with the mandate index.
An upload may time out four times. Refused connections and answered refusals keep the earlier budgets, because they show a restart and not a congestion.

`TestCongestionBoundsTheConnectionsOfADevicePerRound` counts connections per device and round of 40 s, in simulated time:

| Aggregators | Device | Before | After | What applies |
| --- | --- | --- | --- | --- |
| Silent | One small study | 4.3 | 1.8 | The budget and the pause |
| Silent | Ten small studies | 9.7 | 2.6 | The same |
| Shed after 0.4 s | Ten small studies | 24.5 | 3.3 | The same |
| Silent | One study, mandate index 200,000 | 4.0 | 0.5 | Also the backoff over rounds |

`link_overload.json` ran once with and once without the new rules, at the same time, on a busy 32-vCPU guest:

| Scale and link | Measure | Without | With |
| --- | --- | --- | --- |
| 0.4 at 40 Mbit/s, the workload's own ratio | On-time updates | 41,352 | 41,476 |
| 0.2 at 12 Mbit/s | On-time updates | 0 | 0 |
| | Attempts without an answer | 182,423 | 98,217 |
| | Refusals with `stale_view` | 83,371 | 110,088 |

## Open

The narrower link collapsed either way. Aggregators refuse with `stale_view`, and devices try five times after that answer, as they must at one isolated
aggregator. [Narrow links](narrow-links.md) has its cause and its fix. The run on separate machines was not repeated for this entry.
