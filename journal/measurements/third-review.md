# Third review: three changed fault tests

The reviewer is a model that wrote none of the code or the tests. The review is of `a45416a`.

## The promise check's rule on early selections, `4b9241e`

**Much stricter than the rule that it replaced, but still weaker than the promise.** In [two full runs](promise-check.md#results)
it checked 884 of 2,510 and 1,110 of 2,545 contended selections.

| [Traffic](../../docs/reference/traffic.md#failures) promises | The rule |
| --- | --- |
| Appointments hold when one aggregator stops. Only a restart of all, or a partition between them, lets a device gain a turn | Also exempts `kill-aggregator`, `terminate-leader-and-aggregator`, `partition-aggregator-from-ledger` and both clock faults |
| A device gains one turn, or one at each aggregator | Bounds only the total of all patients, at 1.2 times their turns |

Only 3 of the 5,055 selections were early, exempt ones included, so these gaps hid at most 3 violations.
A passing run keeps no trace, so it is unknown which faults preceded them.

A failed reply permits any later selection in that turn. The guess that this leaves few effective checks was wrong:
1,081 of the 1,110 checked turns were not affected by one.

## `simulation: TestMandateExpiresWithoutLedgerTraffic`, `9cc8a7f`

**As strict.** The precondition was that the round has no record. It is now that the last record before the round's end is from its first 10%.
Ledger time never decreases, so that bounds every earlier record too. The mandates cover the first 90%, so no record can have revealed their expiry.
The assertions on exclusions are the same, and the test passes.

## `bench: TestRollingUpgradeUnderLoad`, `c929ccc`

**A real test under load, but less strict than the original.** This verdict is from the code and the output of one run.
The checker, the limits and the seed are the same, and all six nodes are replaced during the load. With current clients, that run had 114 versions,
32,335 updates, 3,028 exclusions for consent and 3,796 revocations.

- The workload selects 700 devices a second, not 1,150. The original workload has never passed.
- With released clients every device is selected, so only eight devices test appointments.
- With current clients it passed in its fourth run. [Load generator](../decisions/load-generator.md#the-rolling-upgrade) has the failures. One is a race in the released build, and can recur.
- It is skipped without `-released-binary`, so `.ci/run` does not run it.
