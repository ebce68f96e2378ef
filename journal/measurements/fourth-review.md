# Fourth review: where the new features meet

The reviewer is a model that wrote none of the code. It read the changes after `1fa15cd`: queries, study management, recovery codes,
node revocation, archiving, compact payloads and the ledger's HTTP transport. Every fault below needs two features at once,
and each feature's own tests passed.

## Faults

Each has a test that failed before its fix.

| Features | Fault | Test |
| --- | --- | --- |
| Queries, archiving | **Every replica halted.** The archiver assumed that a query publishes no version, and reduced its record after an hour. Archiving its block then reported corruption. | `TestRecordsOfLaterKindsAreArchivedBeforeTheirBlock` |
| Evaluation, privacy | **A leak without noise.** A Python client without `evaluate` uploaded only if building it had failed on the patient's records, which the manifest showed. | `test_client_without_evaluate_skips_a_private_round_only_before_data_is_read` |
| Weight cap, omission | **Residue, against P6.** The part of an omitted update above the cap stayed in the sum. The reviewer read this code and missed it, and only added the test after another had fixed it. | `TestRepliesAlwaysAddUpToTheirContributors` |
| Aligned turns, manifests | **Mandates could be linked across studies**, by the turns that a device missed in both. [Alignment was removed](../decisions/alignment.md#why-it-was-removed). | `TestStudiesSelectADeviceIndependently` |
| Overload, gateway failure | **A revocation never committed, against P4.** Once one of four or more gateways had been busy, a call skipped the voters for good, even after all gateways had stopped. | `TestWriteReachesAVoterBehindGatewaysThatShedConnections`, and one in Python |
| Rollback, object store | The study stalled if the source was in an evicted segment that only the proposing gateway had fetched. | `TestRollbackToAnEvictedSegmentAsksForThatSegment` |
| Rollback, appointments | The next round opened before its devices were due. In a private study, a fraction of the cohort gives a version that is mostly noise. | `TestRoundAfterARollbackWaitsForItsAppointments` |

The last showed on a running cluster, with 58 devices, a cohort of 40 and rounds of 4 s. After six rollbacks, five of the next rounds
were aborted with 14 to 17 contributors. With the fix, all six had 40.

The portal also had P-256 arithmetic of its own. A [recovery code](../decisions/recovery-codes.md) now holds the whole key pair, and is three times as long.

## Checks that found nothing

- **Sensitivity.** The norm check applies to the decoded values, the indicator included, and the noise covers exactly those.
  `TestNormCheckBoundsTheChangeOfAPrivateSum` tries overflowing steps, padding and -32,768.
- **Archiving under the other features.** No test of a running cluster lasts the hour after which records are archived. A temporary build with
  spans of 16 records and no delay ran the acceptance, CLI, compatibility and promise tests, and one study through statistics, evaluation, exclusion,
  rollback, backup and `verify`. Only tests that count segments failed for that reason.
- **Archiving data that `116244a` wrote:** 1,350 records and 270 versions, under a build that differed only in archiving records after 1 s. Each replica wrote five segments.
  The root hash, six models and their manifests, a statement and a patient's mandate state were equal before, after, and after a restart.
  `verify --since` an earlier export and receipt, both kinds of backup, and a restore passed.
- **The race detector**, on the packages of both servers, `base`, `node` and `client`.
- **By reading:** keys, closures and restores against P1, P2 and P4; session resumption after a rotation; the ownership of retention blocks;
  the handover of a connection from the poller to `net/http`; and `verify` against the ledger's rules for amendments.

## Two changed tests

**Declaring each node revocation as a partition is right.** The revoked process keeps running and can reach no majority, so invariant 9
never applied to it. The checker excuses `unavailable` only from the named node, and still refuses any final rejection. The declaration also adds a
recovery window, so this test does not show that a revocation delays no round.

**`ListOutages` without gateways is stricter.** `LedgerCount` counts voters. A faulty gateway and one faulty voter of three counted as
an outage, which excused every replica's refusals.

## Where the product is less than was asked

- A reviewer approves the terms, the configuration and the budget, but no single query, rollback or exclusion.
- With `privacy: none`, an exclusion between two queries gives one patient's exact statistics, and a device can report any sums.
- A code that a rotation of the ledger's secret cancelled is reported as not valid, because no node can still authenticate it.
- The walkthroughs used a synthetic table and a Flower-style class, not the real data sets or `flwr`. No statement was opened in Excel,
  no phone was tried, and `patient close` was timed only on a small input.
