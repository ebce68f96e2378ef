# Narrow links

## Problem

`link_overload.json` at scale 0.2 on 12 Mbit/s published nothing. A packet capture showed 1,000 connections per second, and no downloads after 20 s. There were four causes.

- Only a valid token could be declined. A turn after a standby appointment or after a decline had none, and cost a full handshake of 3 KB instead of 0.65 KB.
- The link's limit never fell below that traffic, and reserved a fifth of itself for downloads. More refusals thus meant more downloads.
- Behind the full queue a round trip took 440 ms, so a heartbeat needed about 1 s. The next started only afterwards, and the view's age exceeded 2 s.
- A stale view refused uploads, and devices sent them again. Uploads then took a third of the link for 15 s.

We first suspected the estimate of a download's size. It is right for this workload, but up to four times too low for others. The scheduler now uses the sizes that it sends.

## Steps

Each row adds to the one above, and is one run on a busy 32-vCPU guest.

| Build | Updates | Rounds on time | Revocation p99, s | Retries after `stale_view` |
| --- | --- | --- | --- | --- |
| Release 1f132b5 | 0 | 0% | 174 | 61,864 |
| With sessions and smaller encodings | 0 | 0% | 80 | 94,166 |
| Devices offer random bytes for a missing token, and a token bucket bounds handshakes | 3,873 | 79% | 3.7 | 4,424 |
| Declined handshakes give round trips, a queue of 50 ms stops downloads, and probing accelerates only at the limit | 9,132 | 99% | 1.007 | 52 |
| Slow heartbeats overlap | 8,364 | 99% | 2.5 | 2 |
| The same again | 6,503 | 92% | 2.6 | 759 |

In the fourth run the queue did not fill at the start. In the fifth it was full for 10 s, and the views stayed fresh.
With the fourth build, the unscaled workload passed on 100 Mbit/s with 107,164 updates and a revocation p99 of 514 ms. The release had 38,112 and 548 ms.
The smaller encodings account for much of that difference.

What failed or was rejected:

- Stopping downloads without sampling declined handshakes. No connection completed, so the controller either saw an idle link or never resumed.
- Resetting connections without a token was not built. It would hit uploads, and five retries cost more than one handshake.

## Limits

**The narrow run no longer collapses, but still misses its latency limits.** A study's first round invites up to 15 cohorts on standby, before any capacity is known.
Declining them takes 45% of this link, while the uploads of the first 4 s arrive.
One run without that extra standby passed, with 10,216 updates and a revocation p99 of 781 ms. The standby is kept, because it fills a first round in which most devices are offline.

A declined handshake has fewer packets to lose, so sampling it dilutes the loss signal. A link that is limited in packets was not measured again.
