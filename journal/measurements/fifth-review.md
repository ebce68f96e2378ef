# Fifth review: can the benchmark fail?

## Problem

At `116244a`, `smoke.json` passed with every audit failing. A reviewer who wrote none of the code compared the harness at
`b77a284` with the benchmark contract, and ran it against products with one deliberate fault each, built with `go build -overlay`.

Each fault was run once, on `smoke.json` with a revocation limit of 500 ms, up to seven runs at a time on six cores. That load alone
made some runs miss a latency limit, and one unchanged run violate invariant 10 with a generator lag of 1.4 s. The seven other
unchanged runs with a usable workload passed. So a fault counts as caught only if the report names its own effect.

## Faults that were caught

| Fault in the product | Change to the workload | Result |
| --- | --- | --- |
| 4% of revocation receipts name the previous position | | Invariant 1 |
| A read of the head returns its parent | | Invariants 2 and 6 |
| `FindUncovered` finds nothing | | Invariants 3 and 7 |
| Expiry is ignored | `shorten_expiry` events | Invariants 3 and 7 |
| The scope is ignored | `change_terms` events | Invariant 3 |
| No check of an update's signature, or of its norm | 4% invalid uploads | Invariants 4 and 5, each |
| One coordinate's sum is off by 500, or there is no noise | | Invariant 5, each |
| A third of the reads of version 2 have another hash | | Invariant 6 |
| Audits omit contributions after a revocation | | Invariant 7 |
| No freshness bound | An aggregator is partitioned from 0.8 s | Invariant 8 |
| 2.5 to 4% of writes are refused as invalid, exhausted or unavailable | | Invariant 9, each |
| Cohorts of 97%, or of 104% | | Invariant 10, each |
| One study aborts every round | | Invariant 11 |
| Budgets are ignored | `max_contributions` 1 | Invariants 3 and 12 |
| One round is aborted | | `min_on_time_round_fraction`: 0.875 |
| 4% of uploads are acknowledged and dropped | | `min_included_update_fraction`: 0.964 |
| Third rounds wait 1.2 s | | `max_publish_p99_ms`: 1,323 |
| 5% of writes wait 0.7 s | | `max_revocation_p99_ms`: 721. The load alone reached 731 once, so this row is weak evidence. |
| Some grants hang | | `max_recovery_seconds`: 34.7 |
| A tenth of the audits wait 1.5 s | | `max_audit_p99_ms`: 1,640 |
| Every patient's audit fails | | 100 audits were never answered |

With the partition from 2 s, the missing freshness bound passed: the round closed when the bound ended, and an isolated aggregator
learns of no later round. A workload tests invariant 8 only if a partition starts more than 2 s before a round closes.

## Faults that passed

All now fail on real processes.

| Fault | Why it passed | Now | Test |
| --- | --- | --- | --- |
| **Every revocation is rejected as a grant conflict**: none was acknowledged | A conflict was exempt for every kind of write | Invariant 9 | `TestEachFaultIsCaught` |
| Every timed grant is rejected as a conflict | Nothing checked that a conflict had a cause | Invariant 9, unless it names a later position | `TestGrantConflictNeedsALaterWrite` |
| A patient's audit has no contributions, and a page token | A first page could have any length | Invariant 7, below 20 contributions | `TestEachFaultIsCaught` |
| **Aggregators send 16 bytes of the model**, or wrong values | Seeded updates do not depend on the download | The run ends with an error | `TestTruncatedOrChangedDownloadIsAnError` |
| The ledger lowers the cohort size or the round duration | The checker takes both from the ledger | Setup ends with an error | `TestStudyThatDiffersFromTheRequestIsAnError` |
| The floor refuses half of its check-ins, which lowered its figure from 553 to 324 | Its verdict counted only uploads (found by reading) | `selected_fraction` must reach `min_cohort_fraction` | None |

From 65,536 parameters on, a download is rounded and has no published hash. The generator then checks only that it parses, has every
parameter, and is the same from every aggregator.

## What flatters a figure

- **A run starts with aligned turns.** The product gives a new study unaligned ones, and aligns them within three to six rotations.
  That is the steady state, and the floor has it too, but it is worth 12% of the main number ([alignment](../decisions/alignment.md)).
- **The ratio to etcd.** The two systems get the same server cores, TLS and connections. But servers and writers shared 12 vCPUs, and only the ledger
  has a hand-written client. The recorded runs have 1.5 and 1.6 times etcd's rate, and 1.35 times its writes per server CPU second.
  The ledger's 20,000 to 23,000 writes a second are below the 26,471 of etcd without TLS on an idle machine.
  The comparison needs spare cores for the writers.
- **No benchmark that CI runs checks the minimum of invariant 10**, and the demo does not either. Both did at `116244a`.
  The minimum depends on the machine's speed, so tests check it on a simulated clock. Every file in `workloads/` checks it.

## Found in order

- The nine files of the contract are identical in `workloads/`. None of the other twelve lowers `min_cohort_fraction`.
  `largest_model.json` and `million_parameters.json` have higher latency limits than the reference.
- Invariant 10 follows the contract. It is stricter than at `116244a` in the upper limit, the first half, and a supply that does not depend on invitations.
  It is weaker once over a fifth of the patients have revoked, because the supply is then below the cohort size.
- Simulated devices use the library's `Pacer`, `Device` and `CompactPayload` with default options. Setup gives no check-in token and no session.
- Every connection to an aggregator counts, declined ones too, and so does the CPU time of every server process, gateways and restarts included.
- Latencies count from scheduled times. An unanswered write or audit is a sample, and fails the run.
- Seeded updates have no zero, and the size of real ones.
- The floor shares the device server, the verifier, the aligned turns and the payload formats.
- A benchmark cluster differs only in its first appointments and saved noise seeds. No server code names a workload. `stormFraction` (0.16) is chosen to keep a round within
  the contract's 1.25 cohorts, and `assumedConnectionRate` assumes four cores until it is measured.

## The package moves, `0f0608d..676c976`

Test names, assertion calls, skips and build tags were counted before and after each of the nine restructuring commits.

- One test is gone, `TestImportsFollowThePackageTable`. depguard replaces it, and rejected a forbidden import in each of the six rules that were tried.
  Its assertions that `docs/reference/architecture.md` lists every package have no replacement.
- The shared fixture has four assertion calls fewer, all in merged copies of helpers. Its timeout for a hung test rose from 3 and 4 minutes to 5.
- One test was renamed, and no skip was added.
