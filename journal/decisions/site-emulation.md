# Site emulation

## Problem

A real exchange runs in several cities, and `bench` could not describe one. `--link-delay` gave every pair of servers the same delay, with no bit rate,
no delay for the TCP handshake and none for patients. The delay logic also existed twice: in the node proxies and in `slowlink`.

## Options

Only the last was built, so the others have no figures.

| Option | Result |
| --- | --- |
| Network namespaces with `tc netem` | Real TCP behavior, but it needs privileges and Linux. |
| Delay inside the servers | No extra socket hops, but its CPU time would count as the servers'. |
| Patients through the node proxies | Two more sockets for each device connection, all in one process. |
| Servers through the node proxies, and patients through `slowlink` in the generators | Chosen. Both use `slowlink.Stream`. |

## Decisions

- Each direction of a link is one `slowlink.Transmitter`, whichever side dialed. Its connections take turns in segments of up to 5 ms.
- The proxy waits one round trip before it reads a new connection. `connect` returns at once, so the TLS handshake absorbs that time.
  `--link-delay` and `DelayNode` add no such wait, because that would change the timing of existing fault tests.
- Each site has its own clients in a generator. A shared pool would give a patient another site's connection.
- If a partitioned site has the ledger majority, the history names the other sites' servers as affected.
  Otherwise the checker would assume an outage, and report that site's valid publications as violations.
- Studies are started and paused concurrently. In sequence, 40 commits at 200 ms take at least 8 s, which can delay the first rounds.
- The site keys are omitted from an encoded workload when empty, because earlier state files must match that encoding.

The emulation has no loss, jitter or TCP slow start, so large transfers on new connections are faster than on a real link. The kernel's round trip estimate is that of loopback.

## Measurements

One run of each with `--scale 0.2` and per-device connections. They ran at the same time on 32 cores that other jobs loaded. The servers did not know their sites.

| | `three_sites.json` | Limit | `distant_site.json` | Limit |
| --- | --- | --- | --- | --- |
| Result | Pass | | **Fail** | |
| Violations | 0 | 0 | 0 | 0 |
| Rounds on time | 99.65% | 98% | 89.47% | 85% |
| Eligible updates included | 93.72% | 93% | 97.46% | 93% |
| Publish p99 | 595 ms | 1,000 | **3,443 ms** | 3,000 |
| Revocation p99 | 227 ms | 250 | 1,137 ms | 2,000 |
| Audit p99 | 339 ms | 1,000 | **1,825 ms** | 1,500 |
| Longest consent write | 1.0 s | 4 | 5.1 s | 6 |
| Updates per server CPU second | 231 | | 195 | |
| Bytes on all links | 147 MB | | 139 MB | |
| Busiest direction | 39.9 MB | | 36.5 MB | |
| Generator lag p99 | 18 ms | | 10 ms | |
| Setup | 30 s | | 60 s | |

Both were expected to fail. The pass says little about the full size: the busiest direction averaged 1.3 of its 100 Mbit/s, and two limits were met narrowly.
