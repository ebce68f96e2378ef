# Check-ins wait for quota together

## The problem

Two workloads failed invariant 10. With a site 200 ms away [cohorts were up to 2% short](../bugs/distant-site-shortens-cohorts.md), and 80 studies with rounds of 1 s [filled their first rounds late](../bugs/first-rounds-of-many-studies-fill-late.md).
The histories have every attempt of every check-in, and timers around each call gave the rest. All small runs below had 16 shared cores at a raised priority, beside other work.

## Across sites

The first 70 s of `distant_site.json`, without its faults, had 23 short cohorts. Each lacked about as many devices as had check-ins without an answer.
Those took 1 to 2.6 s, because a check-in waited for each of its studies in turn: a round trip for a block, another for the mirror of a coordinator's own block, and several recounts near a cohort's end.
The device gave up, and the selections in its reply were lost. The call also belonged to the first check-in, so its departure failed all that shared the call.

| Change | Why |
| --- | --- |
| A round has one call in progress, which outlives its check-ins. A check-in first visits all of its studies, then waits, and mirrors its blocks once. | The waits overlap. |
| With a selection in its reply, a check-in waits for 500 ms at most. A device that has left uses no further quota. | A lost reply costs no cohort. |
| A block has a unit for each waiting check-in. | A block of a small cohort had one unit, so ten waiting devices needed ten round trips. |
| No recount takes back the units of waiting check-ins. | See below. |

The first three together gave 0 short cohorts in the same 70 s, one run each. They were not measured apart.

They also made a simulated test fail, which exposed a livelock. A recount that followed a grant overtook it, and so made it void. Its aggregator asked again, which started the next recount.
With a round trip of 100 ms, 6 of 40 rounds closed with units that had been granted up to ten times and never used. The simulation had hidden that, because it merged an aggregator's calls only across sites.
The coordinator already counted the first unit of a block as used. The response now names that confirmed part, and the aggregator keeps it.

Not built: requesting a block before the last one is used. It saves one round trip for each block, but none near a cohort's end, where the long waits were. It would also add to the quota that a crash loses.

## In short rounds

A first round had 16 arrivals after 160 ms at most, and its 16th selection after up to 821 ms. Later rounds filled in 76 ms at the median.
The first guess was the serial calls above. With those fixed, the first 6 s still had 30, 43 and 55 late rounds.
The second guess was the file of saved quota, whose single lock delayed a tenth of the first calls by over 20 ms. A lock for each study removed that delay, but not the late rounds.

`GODEBUG=schedtrace` showed the cause. An idle aggregator runs on one core, and the governor adds another only when input waits in the sockets for 50 ms.
In the burst of first handshakes the sockets were drained, and the work waited in the scheduler's queue. So the process stayed on one core for 300 ms, and each of a round's ten calls took 20 to 100 ms.
A call for quota that outlasts a hundredth of its round now requests a core. Alternating with the runs above, that gave 0, 0 and 0 late rounds. In rounds of 30 s it takes a call of 300 ms, so they keep their few cores.

[Storm runs](../measurements/storm-runs.md) has the later runs of the whole workloads.
