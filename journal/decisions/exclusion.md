# When to exclude a revoked update

## Problem

An aggregator can subtract an update when its revocation arrives, or when the round is collected. The number of
subtractions is the same, but at the close they count toward publication lag.

## Results

The [method](../variants/README.md#method) is shared. No run had a violation.

| Series | Exclusion | Publish, ms | Aggregators' CPU, s |
| --- | --- | --- | --- |
| Hot storm | **As revocations arrive** | 35 / 39 / 34 | 18.7 / 20.1 / 17.8 |
| | At the close | 51 / 47 / 46 | 18.9 / 20.1 / 17.3 |
| Large storm | **As revocations arrive** | 252 / 258 / 350 | 11.8 / 11.0 / 11.3 |
| | At the close | 310 / 272 / 271 | 11.7 / 11.2 / 11.4 |

## Choice

As revocations arrive. It takes 12 ms off the hot study's lag at no cost in CPU time, for five lines of code. In the
large storm the difference is below the variation between runs.

The expectation was a larger gain. Subtraction is so cheap that excluding at the close also meets the 250 ms target in the hot storm, as long as
the updates are in memory. Exclusion at the close from disk was not measured.
