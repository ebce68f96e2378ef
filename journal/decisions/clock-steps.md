# Steps of the wall clock in a benchmark

## Problem

One of ten reference runs failed with 20 violations of invariant 2, and its history was deleted. Clients record a monotonic clock,
ledger time follows the servers' wall clocks, and the checker compared the two directly.

## Options

| Option | Result |
| --- | --- |
| Warn of the step | Built first. The run still fails, and a true violation cannot be told from a false one. |
| Record wall times in clients | Not built. A step back reorders writes, and a step forward inflates latencies and the age of an aggregator's view. |
| Add the step to the clock uncertainty | Not built. After a step of 5 s, a fence that is 4 s late would pass. |
| Record each step, and convert ledger times in the checker | Chosen. |

A ledger time converts to one instant, unless the step skipped or repeated it. It is then an interval, and a check uses the end that proves a violation.
On the servers' machine a generator samples the wall clock every 50 ms. Elsewhere it samples ledger time every 2 s, and its own wall clock is irrelevant.
Setup measures the offset before and after its grants, and widens their intervals by the difference.

A step really shortens or lengthens the open rounds, so those have no minimum cohort. Every other invariant applies to them.

## Measurement

`smoke.json`, lengthened to 40 s, with all processes built against a `time.Now` that steps at about second 10 (`go build -overlay`). One run each.

| Step | Violations at `1f132b5` | After |
| --- | --- | --- |
| +5 s | 27 (the ten printed are of invariant 2) | 0 |
| −5 s | 23 (the ten printed are of invariant 10), and a publish p99 of 5.1 s | 0 |

All four missed the revocation p99 of 50 ms, with 53 to 79 ms, on a machine with a load average above 75.
`TestClockStepNeitherCausesNorHidesAViolation` shows that a fence that is 1 ms late is still found after either step.
