# The review of the release's last changes

The reviewer is a model, and wrote none of the product changes after `d3dc7bb0`. Other work loaded the machine, with load averages of up to 177.

## Writes at gateways

Each case had three healthy voters and four gateways, as real processes. The Go and the Python library each sent six revocations, from 0 to 20 s after the fault, with a timeout of 40 s.
A cell is the longest of those 12, in seconds, in one run. "Without probes" is the same client against the servers of `d3dc7bb0`.

| Fault of all gateways | Without probes | `792ff578` | `4664d977` | `b3b49ebe` |
| --- | --- | --- | --- | --- |
| They cannot dial the voters, but the voters can dial them | 3.8 | **All 12 failed** | 6.1 | 7.2 |
| A one-way delay of 4 s to the voters | 3.7 | **27.3** | 6.0 | 7.2 |
| A link of 0.5 Mbit/s, which replication saturates | 3.6 | **37.6** | 6.0 | 4.3 |
| The client's path passes a probe's alert, and drops larger replies (Go only) | | | **33.5** | 24.3 |
| Their outbound bytes are blocked | | 8.6 | 6.4 | 7.2 |
| Their inbound bytes are blocked | | 6.7 | 6.4 | 6.8 |
| Isolated | | 6.5 | 6.4 | 6.9 |
| Isolated together with one voter | | 8.5 | 7.4 | 6.8 |
| Paused | | 3.7 | 3.6 | 3.6 |
| Running for 8 of every 508 ms, during bulk enrollments | | 5.5 | 3.5 | 2.7 |
| Killed | | 0.7 | 0.9 | 0.9 |
| Each `fsync` takes 100 s | | 0.2 | 0.1 | 0.0 |
| Isolated, with all servers of release `1716145b` | | 3.7 | 3.6 | 3.8 |

Two defects, both [fixed](../bugs/overdue-writes-flood-voters.md) by the change's author:

- A gateway confirmed a probe whenever it knew a leader, which needs only inbound heartbeats. The client had no limit on that confirmation.
- The first limit ended after 33.5 s, but the Python client's default timeout is 30 s, and a repeated call starts again.

The fourth row remains slower than without probes, and exceeds the 10 s that the promise check allows a write.

## Other product changes

| Change | Check | Result |
| --- | --- | --- |
| Quota before the view shows a round, and one acquisition per heartbeat | Three aggregators, 120 devices and a cohort of 40. The coordinator was delayed by 200 ms, then lost its view ten times for 1.2 s, then could not send to its peers for 20 s | All 57 rounds with devices selected exactly 40, and were published. The epoch rose by 3, all in the last fault |
| The deadline of a mirror stream's first read | The first 75 s of that run, which outlast the deadline | No timeout was logged |
| Readiness of a learner | A wiped voter in that run | `/readyz` failed during recovery and as a learner, and then passed |
| Turns of a retried publication, device statuses and their counts, the witness's hashes, the dashboard, the remaining registrars, imports, pooled evaluations and regression intervals | Only the code and its tests were read | No defect found. The statistical coverage was not measured again |

## Changed tests

| Test | Verdict |
| --- | --- |
| Browser tests with rounds of one hour | As strict. Every test in which a device contributes still has rounds of 2 s |
| `refreshUntil` | As strict. The `visibilitychange` event and the periodic refresh now have their own test |
| The held periodic refresh | **Two defects, which the reviewer fixed.** See below |
| The promise check's late write | As strict. Its delay is 60 s wherever the write starts, and the rule and its limit of 10 s are unchanged |
| The promise check's rules for vacancy turns, audits, receipts, writes and secrets | Each is wider only for one case: a clock offset of at most 250 ms, an upgrade, a cosigned checkpoint, or a restore. Without those they are unchanged |
| `TestWriteOpensAtMostThreeAttemptsAmongManyGateways` | It allows one probe besides the three attempts, with the same limit on all dials |
| The deleted test of the server's proposal backlog | A test of `CountBacklog` replaces it. No test covers the threshold that the server applies to that count |
| Coverage of regression intervals | Stricter for collinear columns: 93% instead of 85%, with five times the seeds. The other bounds are unchanged |

The browser tests held every timer of at least 15 s with `main.js` in its stack. In all three engines that included the timeouts of some requests, which then never expired.
Now they hold only the periodic refresh. Without it, nothing repeated a refresh that had failed, so one timeout on a starved machine would have failed a test.
A wait therefore runs that refresh after 30 s. A trial whose first refresh got status 503 then passed in each engine, and so did the browser tests, once.
Only the reviewer has checked these two fixes.

The new tests of gateways, probes, imports, device statuses, mirror streams and the dashboard passed 3 to 400 repetitions each under load. None asserts a wall-clock latency.
