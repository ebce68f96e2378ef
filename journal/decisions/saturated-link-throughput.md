# Throughput on a saturated link

## Problem

`link_overload.json` included about 48,000 updates, against 108,000 with 1716145b. Mirrors were suspected of sending copies repeatedly. They do not: a capture shows one copy per update.

## Where the bytes go

One capture of each build, classified by connection. A selecting connection has its handshake, downloads, uploads and any refusals of other studies.

| KB on the link per included update | 1716145b | Before | After |
| --- | --- | --- | --- |
| Connections with a selection or an upload | 16.3 | 18.0 | 16.4 |
| Between aggregators, mostly copies | 0.2 | 5.0 | 4.8 |
| Connections with only a refusal | 0.8 | **9.3** | 2.3 |
| Declined handshakes | 0.6 | 2.4 | 0.9 |
| Retransmissions, included above | 0.04 | 0.16 | 0.10 |
| Utilization in the timed phase, about | 93% | **82%** | 95% |

**The limit with mirrors is about 97,000 updates, or 0.9 of 1716145b's.** The link carries 2,100 MB in 168 s, of which the ledger and the sums need 68 MB.
A selection costs 11.8 KB, 2.6 KB of it for the copy, and 56% of the selections become included updates. That assumes a full link without any refusal.
With 1716145b's 150 MB of refusals and a utilization of 95%, it is 0.79.

## Cause

The plans invited a fifth of the patients, and about 80% came to every round. The link's limit kept each round below its planned cohort, so `isFillingLate` took it for
short of devices and recalled every device that it refused. Each rise of the measured capacity by a fifth recalled all as well. The refusals took the link, which kept the rounds short.

## Changes

Each row adds to the one above, and is one run on cores that other work shared. An empty cell has no valid run.

| Change | Scale 0.3, 30 Mbit/s | Unchanged workload | Its revocation p99, ms |
| --- | --- | --- | --- |
| None | 13,915 | 48,208 | 834 |
| Refused arrivals count toward filling a round | 18,722 | | |
| No recall for a grown cohort that the last arrivals would fill, and spare link capacity selects beyond the plan | 19,759 | 77,066 | 727 |
| Even appointments on a limited link, and calls to mirrors as evidence of a queue | | 79,086 | 501 |

The changes within a row were not separated. The evidence from mirrors is meant for the first seconds: a trace showed a full queue for 2.5 s before the smoothed heartbeats revealed it.
It was [removed again](../bugs/mirror-delay-read-as-congestion.md), after the runs on this page.

## Results

Alternating runs with new seeds. The link was limited from the start of the timed phase. No run had a violation, and the host stole at most 0.02% of the CPU time.

| Seed | Updates | 1716145b | Ratio | Revocation p50 and p99, ms | 1716145b |
| --- | --- | --- | --- | --- | --- |
| 31 | 79,086 | 106,695 | 0.74 | 15, 501 | 4, 587 |
| 32 | 79,244 | 108,322 | 0.73 | 18, 476 | 4, 268 |
| 33 | 78,976 | 104,511 | 0.76 | 13, 480 | 24, 764 |

Seeds 31 and 32 preceded the restriction of even appointments to limited links. The last run of 1716145b had a generator lag of 0.4 s, which flatters its row.
Beside it, the build before the changes had 50,003 updates, 19 and 751 ms.

With 32,768 parameters, scale 0.3 and 200 Mbit/s, three builds ran side by side once: 28,177 updates before, 31,648 after, and 44,271 with 1716145b, whose cohorts fit in that link.
Their revocation p99 was 534, 333 and 54 ms. The case of [distant devices on an idle link](../bugs/round-trip-difference-read-as-congestion.md), with `--no-archive` added to its `init`, selected 603 of 600.

## What failed

- **Even appointments for every reduced cohort.** Under a simulated CPU limit, 91% of the patients stayed within two turns of the mean, against 100%. On a limited link they raise that share from 50% to 77%.
- **A wider logistic order** gave 19,607 updates against 19,759.
- **Lowering the limit only after three congested samples** showed no gain, in runs that were too starved to show a small one.
- **Eleven runs had a generator lag of 2.3 to 40 s** at a load average of up to 257, and all failed. Five had short cohorts (invariant 10): one before the changes, and four with some or all of them. 1716145b collapsed there too.
  No run lost an acknowledged update.

## Open

**The target of 0.8 is missed.** Refusals and declines still take 13% of the link, against 7%. Most are in the first 70 s, in which every device comes for an appointment that was given before any capacity was known.
Later rounds invite 1.185 cohorts, although check-ins for other studies supply about 40% of the selections, and a device with a ticket is never declined. Inviting fewer might gain 2%, by calculation.
