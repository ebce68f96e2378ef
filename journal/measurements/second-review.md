# Second review: changed fault tests, durability and retries

The reviewer is a model that wrote none of the reviewed code. It continues [the first review](independent-reviews.md), up to `d96bc63`.
A verdict comes from reading, unless a run is named.

## The two relaxed rules of the promise check

**(b) Coverage on a later page of an audit: as strict as the documents.** Coverage refers to the current terms. The rule admits only a change
to not covering, after the first window, and if the log has that change before the reply. It does not check which of the two reasons is shown there.

**(c) Early selections: weaker than the promise, and replaced.** The rule exempted each turn that overlapped any fault. A turn is much longer than the
0.5 to 3 s between faults, so almost nothing was checked. The bound of 1.2 is over all patients, so it would not notice a few who gain much.
[Traffic](../../docs/reference/traffic.md) excuses only a booking made during a fault of aggregators, or in the seconds before one.

| Rule | Selections checked in each full run | Violations |
| --- | --- | --- |
| Relaxed | 0 of 2,789; 8 of 3,050; 7 of 2,779; 15 of 2,907 | 0 |
| Only bookings from 6 s before to 2 s after one of the 14 faults that affect an aggregator are exempt | 820 of 2,216; 1,028 of 2,379 | 0 |

The limits were set before the two runs, from the 5 s between saves. The reviewer wrote the new rule, and [the third review](third-review.md) checked it.
`promisecheck remote` knows no faults, and checks only the bound of 1.2.

## Deleted tests

| Test | Successor | Verdict |
| --- | --- | --- |
| `TestConnectionLimiterClosesLeastRecentlyUsed` | `httpserver: TestStalledConnectionsYieldButCallsInProgressDoNot` | Stricter: real sockets, five kinds of stall, and the call in progress must finish |
| `TestHandshakeGateServesNewestAndForgetsTimeouts` | `admission: TestSemaphoreServesTheNewestHandshakeAndForgetsCanceledWaiters` | As strict: the same order, and no leaked slot |
| `TestFastPathTakesOnlyKnownHeaders`, `TestFastPathAnswersAsNetHTTP`, `FuzzParseHeader` | None | No loss: they compared a deleted parser with net/http, which now serves every call |
| The tests of `ed25519x8`; `TestBatchMethodsFindEachInvalidSignature` | `protocol: TestBatchFindsEachInvalidSignature`, `TestBatchAndSingleVerificationAgree` | As strict: they compared deleted arithmetic with the library that now verifies everything. A key of small order is still tested |

## Tests changed since the first review

| Commit | Test | Change | Verdict |
| --- | --- | --- | --- |
| `d352df9` | `schedule: TestLinkLimitFollowsTheLinksCapacity` | 20 s to recover, not 15; the rate within 15%, not 25% | **Weaker in timing.** With 15 s it fails: the utilization is 0.4962, expected 0.5 ± 0.001. No document promises a time |
| `c65ecee` | `fleet: TestFleetTrainsWithConsentingDevicesWithinBudgetAndConnectionLimit` | More noise; the accuracy of only the first two versions | Weaker on accuracy. Its checks of revocations and budgets are the same |
| `bb26e99` | `promisecheck` | No rejected write may be in the log. The reason may date from the first copy's sending | Stricter on the log. The longer window follows from permanent rejections |
| `02a8870` | `ledger`: the property test, and the comparison after a replay | The model repeats rejections. Their rows are not compared | As strict: no record holds them, and a restore changes the cluster ID |
| `91045c1` | `simulation` | A learner needs only the head models | Follows the product. Seeds and limits are the same |
| `8163d9f`, `21cf47f` | `replicasim`: two recovery tests | A second case each | Stricter |
| `0c49c77` | `aggregator: TestOnlyACongestedLinkDeclinesADeviceAtItsTurn` | Runs at the appointment's time, and adds a replay | Stricter |
| `bd2c8fe` | `client: TestWriteBacksOffFromReplicasThatShedQueuedConnections` | 2 to 7 attempts per write, not 1 to 4 | Follows the fix below. Without backoff there are 11, so it can still fail |
| `3cb04c2` | `acceptance: TestFullRoundDeclinesAStandbyDeviceBeforeTheHandshake` | Real appointments, because a token now applies only at its time | Weaker: one declined handshake suffices, and the fallback time is not checked. Not a fault test |

## Findings

| Finding | Evidence | State |
| --- | --- | --- |
| **Lost data.** Cleanup deleted a published model's derivation, its only local copy, if the parent was corrupt or a read failed once | A test that failed | Fixed in `2d40270` |
| After handshakes that look like congestion, a revocation waited up to 4, 16 and then 32 s between attempts, also for a healthy replica. The design allows 1 s. A partition or a lossy link looks the same | Code, `549fd11` | Narrowed in `bd2c8fe` to when every reachable replica looks congested. That remains [a departure](../decisions/client-timeouts.md) from the design |
| An observer could replay an appointment's token at any time, and learn the study from the times at which it is declined | Code | Narrowed to the appointment's time in `0c49c77`. Traffic analysis is now a documented limit |
| A client that ignored a server list adopted its tag, so no other server sent it | Code | Fixed in `9b2c908` |

## Read without a finding

| Area | What was checked |
| --- | --- |
| Derivations | Terms are fsynced before a holder is named. The configuration that they use is immutable. An aggregator's difference is tied to its process, and one that drops out is subtracted whole |
| Architectures | The arm64 assembly of `internal/tensor` has fused multiply-adds only in the device's clipping and norm, none in `ApplyAggregate`. Nothing was run on arm64 |
| Noise on disk | Only the noisy sum is written. A retry's term is the revoked updates without noise, in the clear until the model is stored. Two whole candidates revealed the same by subtraction |
| Quorum | No change lowers it below a majority of the voting members. Gateways count for neither votes, clocks nor roots. With four voters a wiped one needs an operator, as documented |
| Upgrade | Every title and description that version 1 accepts is valid in a terms document, so the migration cannot halt on one. A private study has the maximum weight 1, so an old aggregator cannot raise the sensitivity |
| Clients | A receipt wins over another replica's rejection. A charge is stored before any data is read |
| Appointments | A proof is bound to the cluster, the study and the patient. An older one never replaces a newer booking |
| History | A segment is fsynced before its rows are replaced. A local copy is deleted only after the object was read back. A resumed snapshot hashes and fsyncs each kept file. A replay is saved only after its root matches |
| Dense tables | Lookups, deletion during iteration, and the locks of the shared patient record |
| Libraries | The source of raft's snapshot restore and read confirmation, Pebble's `Create` and `OpenReadWrite`, minio-go's error conversion, and curve25519-voi's batch verification |
