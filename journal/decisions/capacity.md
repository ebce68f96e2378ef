# Capacity control

## Problem

Past its capacity the exchange collapsed: under a 100 Mbit/s limit, `link_overload.json` published nothing, and revocation p99 was 46 s.
A study's first rotation of appointments is given out before any capacity is known, so booking fewer devices is not enough.

Every row is one run on a shared 32-vCPU machine. Rows with several changes did not separate them.

## A link limited in bytes

`link_overload.json`. The first two rows were cut to 110 and 90 s, which understates goodput.

| Controller | Goodput, Mbit/s | Lowest cohort | Revocation p99, ms |
| --- | --- | --- | --- |
| Round trips and losses sampled at the close too, and accepted connections capped | 9.7 | 0.02 | 6,529 |
| Only handshakes sampled, a looser cap, and standby appointments | 40.5 | 0.11 | 674 |
| Gentler increase and decrease | 52.0 | 0.08 | 737 |
| Uploads counted on arrival, and a device's studies share a connection | 54.9 | 0.04 | 790 |
| Congestion cuts downloads by a fifth for the moment, and the limit only slightly | 64.5 | 0.18 | 332 |
| Any appointment can be declined before the key exchange | 62.0 | 0.16 | 303 |
| With the next section's changes | 60.9 | 0.16 | 343 |

- A sample at the close describes the link 5 to 20 s ago. The limit swung between 0.1 and 15 MB/s.
- Uploads follow their selection by seconds. Charging them in advance hid an excess until it was large.
- Declining costs 2.5 Mbit/s here, because the device returns for a full refusal. It is kept for the next case.

## A link limited in packets

Separate virtual machines saturated near 4,000 connections per second each, whatever their size. `tc tbf mpu 9000` reproduces that at
23,600 packets per second, with `commons_aligned.json` at scale 0.05 and rounds of 60 s.

| Controller | Selected of 120,000 | Lowest cohort | Revocation p99, ms |
| --- | --- | --- | --- |
| Declines by TLS alert, and the cap on accepted connections | 19,446 | 0.04 | 23,101 |
| Declines by reset, no cap, and fewer packets in every connection | 92,959 | 0.37 | 445 |
| A short congestion no longer cancels the recovery from a long one | 102,712 | 0.53 | 150 |

**Capping accepted connections was the wrong guess twice.** A dropped device resends its SYN and its ClientHello, and then retries. A declined one leaves.

On separate machines, the first round of `commons_aligned.json` declined two thirds of 8,000 connections per second and server, most of them on standby.
The first round's standby now shrinks with the demand of all studies.

## A saturated CPU

`overload.json` with a one-core aggregator. Here the kernel's listen queue does the shedding, because a decline would cost CPU time.

| Change | Scale | Updates per second | Attempts without an answer, per second | Revocation p99, ms |
| --- | --- | --- | --- | --- |
| Five attempts in every round | 2.4 | 1,210 | 35,700 | 1,077 |
| Backoff over rounds, shared connections, and a cheaper generator and server | 2.4 | 2,160 | 8,800 | 30 |
| The same at five times the capacity | 5.5 | 1,820 | 31,100 | 132 |
| The same with a listen queue of 150 ms: dropped | 2.4 | 2,040 | 9,600 | 21 |

The build of the run at 5.5 gave 1,530 at scale 1.2 and 1,810 at 2.3. The machine's speed varied by more than the 10% that the target allows.

Busy loops that left the aggregator a third and a seventh of its core for 32 s made no round late, with revocation p99 at 14 and 18 ms.
Cohorts were full in the second round afterwards. In the second case two later rounds had 93%, while the delayed devices returned.

Unfinished handshakes are not a signal: anyone could shrink the cohorts by opening silent connections.

## A mix of nearby and distant devices

The rule that compares the median round trip of nearby clients broke `mobile.json`: at `65dda02` it had 36 violations of invariant 10, and cohorts of 3%.
The aggregators measured either 0.03 or 30 ms for a device. Two samples with a low median, by chance, lowered the usual median below 10 ms, and
every ordinary sample then counted as congestion. Clients now count as nearby only after 12 consecutive low medians.
After that, one run each on four cores: `mobile.json` passes with full cohorts, and `link_overload.json` passes at 61.0 Mbit/s, against 62.0 before.

## Five times the capacity

`overload.json` with half the enrollment, `min_cohort_fraction` 0.15 and one-core servers. Each row is two runs side by side, on 16 or 18 shared vCPUs.

| Updates at scale 6 | At scale 2 or 2.4 | Ratio | Lowest cohort at 6 | Revocation p99 at 6, ms | At the lower scale |
| --- | --- | --- | --- | --- | --- |
| 42,413 | 42,296 | 100% | 0.132 | 140 | 22 |
| 42,572 | 45,498 | 94% | 0.141 | 150 | 20 |
| 46,873 | 47,243 | 99% | 0.151 | 30 | 18 |

The aggregator's cost per update hardly depends on the overload. The earlier loss was in the generators, which a million retries saturated.
A device retried after its timeout of 1 s, just before its deadline, so a third of the selections fell in a round's second half.
With the deadline shortened by the least retry delay, on 0.35 of a core, the lowest cohort rose from 0.088 at scale 2 to 0.144 at 1.8, and unanswered attempts fell from 259,000 to 141,000.

**The lowest cohort and the revocation p99 pass in only one of four runs.** A fourth, alone on 14 vCPUs, had 0.136 and 54 ms. In it the aggregator spent about 30% of the time
in the kernel's run queue, behind the generators and other work, which makes the overload more than fivefold. The smallest cohorts are first rounds.
The slowest revocations took 100 to 245 ms. The cause is not established; the replicas' last garbage collections took at most 33 ms.

With these changes `link_overload.json` gave 61.1 and 60.3 Mbit/s.

## Recovery from a long shortage

Once a whole rotation is booked at a fifth of the cohort, only that fifth comes and can be invited earlier. Standby now brings a third.
In the simulation, the rounds after capacity returned selected 415, 624, 835 and 1,000 without it, and 339, 684 and 1,000 with it.
During the shortage it costs 130 declined handshakes per 200 selections. Devices that missed their turn count toward the third, so a new overload adds none.

## Aggregators of unequal speed

`benchmarks/throttle-aggregators 0.15,0.35` with `overload.json` for 33 s, two cohorts enrolled, at scale 0.29 per aggregator, which is about 1.1 times their capacity.
Beside each run, one aggregator of each speed ran alone, at scales 0.16 and 0.42. One run each. First appointments are spread evenly, and the shares followed the speeds from the third round.

| Aggregators | Updates | Sum of those alone | Ratio |
| --- | --- | --- | --- |
| 2 | 31,844 | 32,634 | 98% |
| 4 | 59,344 | 65,268 | 91% |
| 8 | 116,063 | 129,200 | 90% |
| 16 | 229,676 | 264,536 | 87% |

A first run of 16 gave 60% on 12 vCPUs, with generators 2.7 s late. The row had 18.

### With device sessions

`benchmarks/aggregator-scaling` runs that method, on an idle 32-core machine. No run in the table had a violation. **Sixteen aggregators miss 85%.**

| Build | Scale per core | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| Bookings pushed to every peer each 62 ms | 1.5 | | 90% | 77% | 49%, while the host withheld a fifth of the CPU time |
| The same | 1.4 | | | 87% | 69% |
| 25 ms for each further peer, up to 250 | 1.4 | | | 92% | 81% |
| **40 ms, up to 500 and an eighth of a round** (`1eb329e`) | 1.6 | 94% | 94% | 89% | **78% and 81%** |
| `d95f210` | 1.8 | | | | **75%** |
| The same, with rounds, cohorts and duration times four | 1.8 | | | | **77%** |

Below 1.8 the fast aggregator that ran alone was not always saturated, which flatters the ratio. With the longer delay, 16 unthrottled aggregators still filled every cohort.

Longer rounds did not help, so the guess that per-round calls explain the rest was wrong. At `d95f210` an update took 1.15 connections among 16, and 0.81 alone. Half of the difference is unanswered attempts.
The other half may be devices whose aggregator changes with the measured capacities. When those vary by 10% among 32 aggregators, 19% of the devices move, and under 7% with rendezvous hashing, which the product [now uses](cheap-aggregators.md).
That variant has no valid run: its generators lagged by up to 7 s on a shared machine.

**Aggregators without a study to coordinate are not idle**, because devices are assigned apart from coordination. Of 16 unthrottled ones with 8 studies, ten used 4.7 to 5.0 s and six 5.3 to 6.2 s.
That suggests 0.1 s per coordinated round of 4 s. A saturated coordinator reports less capacity, and gets fewer devices. With 40 studies, 11 of 35 aggregators are expected to have none.

## 400 studies

`many_studies.json` first collapsed on 6 vCPUs: 47% of the rounds were on time, publish p99 was 2,861 ms, and views were stale.
Every study's plan read all others four times a second, once any aggregator had reported a limit. Every revocation visited all open rounds, and every round woke all drivers.
With those removed together, every round was on time and full, and publish p99 was 220 and 227 ms on 10 and 16 vCPUs, with a median of 24 and 17 ms. The workload closes 100 rounds at once.
