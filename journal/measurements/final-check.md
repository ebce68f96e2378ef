# The check after the last bug fix

These runs used `ba4dccf`, on one 32-core guest. The only later product change makes `patient invite-all` refuse a second column of patient IDs.
The demos, and the eight scripts that use that command, ran with it. All testers and reviewers were models. [The cost of the fixes](cost-of-fixes.md) has its own entry.

## A record of clients' calls

A tester who wrote none of the code recorded 1,240,854 calls during 233 faults and a rolling upgrade from 1f132b5. Its checker, which detected each of 22 alterations of a record, counted no violation.
It lists separately the 1,063 attempts that [applied after a rejection at cluster version 2](../bugs/cluster-version-rejection-applies-later.md), an open bug.
Two earlier runs, at `82a8460`, had three gaps of over 15 s between versions, from a [distant coordinator](../bugs/distant-coordinator-aborts-rounds.md). That bug is open too.

The faults include every kind of link between servers, cut in each direction and in both, and slow servers. They omit the object store, wrong clocks, revoked nodes and power failures.

## The scripts of the reported bugs

Of 157 scripts, 147 pass unchanged. Eight more pass after [adaptations to changed defaults and formats](fault-test-review.md).
[One](../bugs/go-delta-loses-small-variance.md) passes only with a new field of the Go library, and [one](../bugs/restore-new-device-exceeds-budget.md) fails, as an open bug.
With those adaptations, 136 of 137 controls pass. [The other](../bugs/amend-ignores-clip-norm.md) expects an earlier default.

Both demos had no violation. With the MIT-BIH data and seed 1, class V had an F1 of 0.84 at ε = 3.86.

## Workloads

All 25 files ran with unchanged expectations, and 23 passed. `reference.json` had an idle machine. The others mostly ran beside another workload, and some beside the controls.
`link_overload.json` and `revocation_flood.json` had their links of 100 and 25 Mbit/s, and `phones.json` had P-256 keys.

| Workload | Result |
| --- | --- |
| `commons.json` | Passed: 135 rounds on time, 202,009 revocations with a p99 of 30 ms, and 693 updates per CPU second |
| `commons_aligned.json` | **Failed**, without a violation: a revocation p99 of 121 ms, against 50. Its generators lagged by 564 ms |
| `many_versions.json` | **Failed** with 8 late cohorts and a revocation p99 of 61 ms, while its generators lagged by 443 ms. On an idle machine it **failed** with [10 late first rounds](../bugs/first-rounds-of-many-studies-fill-late.md) |
| `overload.json --server-cores 1` | Passed in one further run, on an idle machine |

Earlier, seven workloads had run at `82a8460` under load averages of 35 to 243, and six of them missed their limits. `many_studies.json` and `peer_comparison.json` also had short cohorts, and one study had no version.
