# Connections of the client library

## Problem

One load generator holds up to 2 million devices, each with its own TLS session, and must not be
the bottleneck. What a device sends also sets the server's cost: each separate write can wake the
server once. An `http.Transport` per device has maps, and two goroutines and two buffers per open
connection, so it was ruled out by design and not measured.

## Choice

One `Client` per process holds the parsed CA certificate and the pools. A `Device` holds a key, a
token and one TLS session. It writes each request into one buffer, parses the response with
fasthttp's codec on a `tls.Conn` that it owns, and borrows buffers only during an exchange.

An idle device that has taken part once occupies 541 bytes without its key, so 2 million need 1.1 GB
(`go test ./client -run '^$' -bench IdleDeviceMemory -benchtime 2000x`).

Socket writes for one participation (resumed handshake, check-in, upload of 20,000 bytes), from
`go test ./client -run '^$' -bench Participation/per -benchtime 1000x -cpu 2`, three alternating
runs on a shared 32-core AMD EPYC. Times include the mock net/http server.

| Variant | Writes | Time (ms) |
| --- | --- | --- |
| crypto/tls defaults | 8 | 1.38, 1.49, 1.30 |
| Dynamic record sizing off | 5 | 1.19, 0.91, 1.45 |
| Also delay writes until the next read (chosen) | 3 | 1.16, 1.56, 1.23 |

The write counts are exact. The times are within the machine's noise, so they show no gain by
themselves, and the effect on a real aggregator's CPU time was not measured separately.

## A backlog on pooled connections

Generators stalled at ten times the Commons' load. One shard's share of it (`commons.json --scale 0.28`, pooled, on two cores) reproduces that if it starts
190 s late, so that its backlog arrives at once. A gateway would fail in the same way after an outage. One run each:

| Design | Check-ins accepted by one aggregator in 45 s, of 75,000 | Finding |
| --- | --- | --- |
| The timeout restarts when the attempt gets a connection, and requests derive from 256 contexts instead of one | 3,120 | The context lock was a symptom, and the 256 contexts were removed. Every queued call timed out each second and signed again, which took all CPU time. |
| And at most 1,792 attempts per role | 74,989 | A review found that one stalled server takes all slots, and that the checker did not count a call that never got one. |
| An attempt waits for its server's connection before it signs or starts its timeout. The queue fails when that server leaves an attempt unanswered. | 75,205 | This test was too mild: the design [collapsed at scale](../measurements/scale.md#ten-times-the-load). |

A harder test has `--scale 0.35`, starts 170 s late, pauses all replicas for 25 s, and then kills one. The variants ran side by side, on two cores each.

| Design | Check-ins accepted by one aggregator, 45 s after the pause | Finding |
| --- | --- | --- |
| The whole queue fails with an unanswered attempt | 19,907 | No progress. The retries take all CPU time, which causes the next timeout. |
| No queue fails, and a wait ends after 10 s | 48,412 | Slow progress, for the same reason |
| No queue fails, and a wait has no limit | 93,923, which is all | A stalled server's queue moves on at only 256 calls a second. |
| The limit per role, from above | 97,904, which is all | |
| **Four queued attempts fail with each unanswered one, and a wait ends after 60 s** | 93,804 / 93,077 / 93,761, which is all | Recovers in 30 to 35 s. Not yet run at scale. |

## Other decisions, not measured

- An upload carries `Connection: close`, and no `close_notify` is sent. The server then needs no
  further wakeup, and TIME_WAIT usually stays on its side instead of consuming the generator's ports.
- Pooled control calls use HTTP/1.1. A timeout closes the one affected connection, whereas an
  HTTP/2 connection to a paused server would keep taking requests until a ping failed.
- An attempt's timeout grows by 1 µs per byte actually received, not by the announced length, so a
  stalled 64 MB transfer does not wait for 65 s.
- Only pooled calls avoid a server that recently gave no answer. Sharing that knowledge between
  per-device handles would make a benchmark's failover look better than that of real phones.
