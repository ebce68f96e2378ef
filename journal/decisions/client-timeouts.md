# Timeouts and retries of the clients

## Problem

An attempt had 1 s plus 1 s per MB, handshakes included, and the next one had the same. A call needs three round trips, so no
number of retries delivered a revocation at a round trip of 550 ms. Under overload the same rule made every waiting client open a new
connection about once a second, without end.

## Options

| Option | Why not, or what it does |
| --- | --- |
| A longer fixed timeout | It must be 12 s for the slowest link, and then a paused replica delays every third revocation by 12 s. Not built. |
| Read the socket's unacknowledged bytes to see an upload's progress | It is not portable, and a proxy or a phone's modem acknowledges bytes that it has only buffered. Not built. |
| **Time since the last progress, plus three measured round trips, plus the unanswered bytes at 64 kbit/s, doubled after each expiry** | Chosen. Progress is counted below TLS, because one record takes 2 s at 64 kbit/s. |

`go test ./client -run SlowLinks`, default settings, with 90 s allowed for each call:

| Link | Revocation before | Download and upload of 4 s each, before | After |
| --- | --- | --- | --- |
| 150 ms, 1,600 kbit/s | Passes | Never | Both pass |
| 550 ms, 400 kbit/s | Never per-device; passes pooled | Never | Both pass |
| 3 s, 64 kbit/s | Never | Never | Both pass |

The cost: a server that stalls after it has accepted a large upload is detected late, after 16 s for 100 KB. That loses one update at most.

## Consent writes

Growth conflicts with recovery: after a long outage, an attempt with a timeout of a minute may be waiting on a dead connection.
So a slow attempt stays open while the other replicas are tried, and only one open attempt has a grown handshake timeout. The others are
replaced after 3.5 s, which is just above the longest supported round trip.

## The device's count of the privacy budget

Counting every upload looks safe, but a study that aborts 35 rounds for too few contributors would exhaust every device without
releasing anything. Asking the ledger in every round would double a device's connections. The device therefore counts uploads, and asks the
ledger only when its count reaches the budget, or after a restore. What a restored ledger has lost is stored separately and never forgiven.

## Consent writes under congestion

On [separate servers](../measurements/separate-servers.md) the first design collapsed. With the leader killed and about 110,000 writes waiting, each asked the stopped
replica every 0.3 s and replaced its two other attempts every 3.5 s. One generator opened 6,000 connections a second, and no write committed.

"At most 1 s between attempts" cannot hold for every backlog on a finite link. A write now backs off, up to 32 s, but only when every reachable
replica has failed a handshake through packet loss or by shedding its queue. A stopped, paused or cut-off replica does not count, so recovery from an
outage keeps its bound. The first version counted per call, and a review showed that one lossy handshake then delayed the attempt at a healthy replica.
A phone whose own link loses most packets still backs off, and resumes up to 32 s after the link has recovered.
[Waiting on open connections](write-backlog.md) later replaced this backoff.

## Packets per connection

`smoke.json` on loopback, counted with tcpdump, one run each. Each row adds to the one above.

| Change | Packets |
| --- | --- |
| None | 13.7 |
| The client delays acknowledgements, and closes with a reset | 10.5 |
| The listener delays its first acknowledgement | 9.5 |
| The last response carries the FIN | 8.4 |
