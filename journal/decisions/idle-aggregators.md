# The cost of studies without devices

## Problem

With 400 studies, each of 11 aggregators used 22 to 31% of a core before any device came. When one left or returned, studies moved between the others too.

## Steps

`go test ./test/callers -run '^$' -bench IdleAggregators` has 400 open studies with rounds of 30 s, and 3,000 closed ones.
One run each. All but the last had a heavily loaded guest, and only the first two ran side by side.

| Step | Busiest aggregator, % of a core | Moves between the others |
| --- | --- | --- |
| Only changed bookings are pushed, and ended studies have no driver | 8.8 | 641 |
| Rendezvous hashing, and heartbeats wake only the drivers of the aggregator's own studies | 7.9 | 0 |
| The load estimate skips closed studies, and the start of drivers reads only IDs | 5.2 | 108 |
| Utilization is read only while devices connect. Five cores of its own | 4.4 | 0 |

The 108 moves came at a load average above 300. The likely cause, not confirmed from logs, is that healthy aggregators missed heartbeats for a second.

Rendezvous hashing balances only on average: a few large studies may share one coordinator.
The earlier release chooses other coordinators, so during an upgrade both would take a study from each other without end. A study is therefore taken from a ready coordinator only once per round.

## A margin below 5%

Later runs gave 4.4, 4.96 and 5.6%. A profile had a fifth of the time in the replication of bookings, and most of the rest in calls between aggregators and their wakeups.
One run each, on an idle guest of 8 cores. The host's load varied, so compare only within a column.

| Step | Consecutive runs, % | Side by side, % | Alone, % |
| --- | --- | --- | --- |
| Before | 6.4 | | |
| Replication visits only changed studies, a study without patients has no load estimate, and an empty round is collected once | 4.9 | 3.5 | |
| The device port waits in the runtime's poller, and aggregators ping each other after 1.5 s instead of 0.5 s | | 3.3 | |
| A study without patients pushes no quota | | | 2.9 |

The benchmark's studies have no patients. Studies whose patients are all offline gain less, which was not measured.
