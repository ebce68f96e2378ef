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
