# Independent check of the promises

`test/promisecheck` was written from the documentation by a model that wrote none of the servers and did
not read `internal/checker`. Its rules for terms, privacy and traffic are by another model, which wrote none of the product but [reviewed parts](independent-reviews.md).
A third, which also wrote none of it, added study management, keys, nodes, segments and the upgrade, and [tightened three rules](fault-test-review.md).
A fourth added sessions, P8, bounded rejections and the upgrade from `1f132b5`.
Its clients and rules import only `client`, `protocol` and `api`. Its faults use `internal/localcluster`.

    go run ./test/promisecheck local --seeds 1,2 --ledgers 3,5     # about 10 minutes a run
    go run ./test/promisecheck local --upgrade-from RELEASED_BINARY [--object-store object-store.json]
    go run ./test/promisecheck remote CLUSTER --duration 6m        # another program injects the faults

## Method

**Clients.** 200 patients, with both key types, grant (also with other scopes and short expiries),
revoke, race their own writes, replay, forge, rotate keys and audit. Another 100 write in batches.
1,000 devices poll, ignore consent and upload seeded updates: valid, repeated, conflicting, and with 14 kinds
of defect. Five studies use FedAvg and FedAdam. One is amended, reverted and paused. One has ten patients for each member of its cohort.
One is private, with budgets that keep running out; it is amended and suspended, and its owner is revoked by name. Readers poll every replica and the gateway.

Patients also create recovery codes and sign with them, revoke as devices, sign with unauthorized keys, and have their keys disabled and their accounts closed.
A sixth study has skewed weights, and cycles through a query, rejected and approved configurations, an exhausted compensation budget, an exclusion and a rollback.
The private study gets queries, exclusions and rollbacks too. A seventh has an adaptive clip norm and rounds of 200 ms, so that its history, and the sources of its rollbacks, reach segments.
An eighth is private and has criteria. A ninth starts with a persistent query, and its learning rate decays.
One patient in five also has a device that serves all studies in sessions of up to 3 s, and often forgets its schedule. During each suspension, one patient sends 80 grants, and resends them afterwards.

**Verdict.** The checker replays the final log through its own model, and compares every recorded reply
with that model. A reply that reveals a position is a lower bound for every call sent later. The log
orders all writes, so that test replaces a linearizability search. All calls share one clock.

**Faults.** A run injects each of 49 kinds once, in seeded order, for 1 to 12 s:

| Kind | Faults |
| --- | --- |
| Process | SIGKILL of the leader, a minority, a majority, all, all with only a majority restarted, repeatedly, one aggregator, all aggregators. SIGSTOP of a minority, a majority, an aggregator. SIGTERM. |
| Network | Isolated minority with an aggregator; all replicas apart; leader inbound only, outbound only, with one link; an aggregator cut from the ledger, or from its peers. |
| Disk | Wiped or rolled-back minority; wipe and then kill all; wipe or rollback of the only running holder of recent writes; corrupt models, log or state. |
| Clock | A minority and an aggregator 1 h ahead or behind, with elections forced until one of them leads (at most four). |
| During a recovery | While a wiped replica rejoins: the leader is killed; it is wiped again; another restarts from a copy and the leader is isolated. Every disk is wiped in turn, as soon as `member safe-to-stop` allows, or as `status` succeeds. |
| Overlap | 50 random kills, pauses and partitions without waiting for recovery, with and without lost disks. |
| Gateway, segments | The gateway is killed, paused, isolated, wiped or rolled back. Every segment of a replica is corrupted. |
| Peak traffic | At 8 times the rate of writes and 3 times that of check-ins: the leader and an aggregator are killed; a minority with the leader is wiped. |
| Lasting | 19 more faults of 30 s each, in fixed order: each kind of link cut in either or both directions; the leader, a follower or an aggregator at a round trip of 260 ms, or stopped for 150 of every 200 ms. `progress/publishes-during-fault` requires a version every 20 s of each study. Only the distant leader exempts the study with rounds of 200 ms, which published nothing for 30 s then, with three and with five replicas. In the other 18 faults of those two runs, no gap exceeded 10.4 s. |
| Secrets | Both are rotated while a minority and an aggregator are down. Last of all, an aggregator, the gateway and the leader are revoked and left running, and then all other nodes are killed. |
| Upgrade, on request | `1f132b5` serves the whole workload, without the ninth study. A partition, wipe, kill or pause follows each node's upgrade, and all nodes are killed as the cluster version rises. Those studies then continue through all other faults. |

## Promises

| Promise | Rules | Check |
| --- | --- | --- |
| P1: saved once acknowledged, never lost or reordered | `P1/durable`, `real-time-order`, `replicas-agree`, `no-write-without-majority` | Each receipt equals the final record at its position, after all that was known at its sending. Each export equals the final log. |
| A resend returns the original receipt; a rejection changes nothing | `P1/applied-once`, `durable`, `rejected-is-absent` | By write ID. |
| Grant precondition, dense indexes, one active mandate, key rotation, signatures | `consent/*` | Replay. No forged write is in the log. |
| P2: every contributor covers the round at both positions | `P2/fence` | The checker's own coverage rule, on every manifest. With P1's order, it covers revocations acknowledged before publication. |
| P3: one chain; audits match manifests | `P3/*`, `audit/*` | Versions equal the log at every replica. Audits equal the model at their position: states, contributions, earnings, pages. |
| Positions are dense | `ledger/dense-positions` | Replay. |
| A registrar's revocation or key rotation ends all mandates, and shows in the audit | `consent/ended-mandates`, `audit/revocations` | Replay, and every audit. |
| An authorized audit gets no final error | `audit/served` | Every audit. `unavailable` is not final. |
| Epochs, one open round, minimum contributors, pauses, terms | `rounds/*`, `device/assignment` | Replay. |
| Reads are linearizable | `linearizable/*` | Audits, versions, models, rounds, exports and `not_found`. An isolated replica answers none. |
| P4: an aggregator never guesses | `P4/no-device-without-majority`, `fresh-view` | 2 s after isolation it gives no answer from its view. None admits a mandate 2 s after its end was known. |
| P4: no write is refused with a majority, also through a relay | `P4/refusal-is-justified`, `write-completes` | Each rejection's reason held. Each write ends, a single one within 10 s of available majority (`local` only). The documents give no figure. |
| P5: past versions remain, and audits say so | `P5/notice`, `P3/audit-matches-manifests` | Contributions stay listed after a revocation. |
| P6: bit for bit, no residue | `P6/bit-exact`, `contributor-uploaded` | Every version is recomputed from the updates sent, and compared by SHA-256. |
| P6: models are durable; candidates are never served | `P6/only-published-models`, `model-intact` | At the end every replica serves every model. Readers also ask for the next version. |
| P6: a private version has the noise of its charge | `P6/noise-scale`, `noise-is-independent` | The version less the aggregate has that variance, and no correlation with its parent's noise. No seed is disclosed, so only `bench` checks these versions bit for bit. |
| P7: signed or narrower terms; a revert revives nothing; the budget holds | `P7/*` | Replay, with the checker's own narrowing rule and sums of charges. Every assignment. |
| Audits show spending, amendments and coverage | `audit/spent`, `amendments`, `mandates` | Every audit. |
| No grant, round or version before approval or during a suspension | `review/*`, `rounds/end`, `access/role` | Replay. Researchers try to review, and patients to read an unapproved study. |
| Revocation by name reaches unknown certificates, and stops the owner's rounds | `credentials/*` | Reads at every replica after the acknowledgement. Replay. |
| Replies name appointments; polling, regrants and short windows gain at most two turns; at most 101% of a cohort | `appointments/*` | No patient is over two turns ahead or owed over four. A restart of all aggregators excuses one more, and a partition between them three. Every manifest. |
| `member safe-to-stop` | `operations/safe-to-stop` | It refuses a stop that leaves no majority. After those that it allows, P1 and P6 hold. |
| Only covering mandates and valid uploads are admitted | `device/admission`, `invalid-refused` | Every check-in and upload. |
| Ledger time is nondecreasing and within 250 ms | `time/*` | Against the recorder's clock. |
| Receipts verify offline and name the last version | `receipt/*` | Signatures, inclusion proof and content, for revocations. |
| Roles; no patient ID in logs | `access/role`, `recovery/incidents` | 13 kinds of forbidden call; a search of the logs. |
| Recovery needs no command | `recovery/incidents` | All replicas vote within 60 s of each fault, no node exits by itself, and every study publishes again. |
| A configuration takes effect only as reviewed, and never in an open round | `review/approves-pending-config`, `device/configuration`, `P3/version-matches-log`, `P6/bit-exact` | Assignments, versions and sums use the configuration at the open position. Reviewers try to approve a replaced one. |
| A study pays at most its budget, and every round that it opens | `compensation/*` | Replay, with the checker's own totals. |
| A rollback extends the chain, aborts the open round, and neither pays, charges nor refunds | `rollback/extends-chain`, `review/no-rollback`, `linearizable/rounds`, `audit/*` | Replay. The next version is recomputed from the source's model and optimizer state. |
| No version after an exclusion includes the patient, under any grant or key | `exclusion/fence`, `audit/exclusion`, `P4/fresh-view` | Every manifest, audit and admission. |
| An acknowledged rollback, exclusion or query is in the log once | `commands/*` | By position. |
| A query is fenced, paid and charged, keeps the tensors, and has its manifest's sum | `queries/*`, `P6/noise-scale`, and all rules on versions | Exact to rounding without privacy, and otherwise with the noise of its charge. |
| Weights are capped by the manifest alone | `P6/bit-exact` | The checker computes the cap. |
| Only the patient key and its authorized keys sign, until a rotation or a disabled key | `keys/authorized-signer`, `consent/authentic`, `audit/authorized-keys`, `access/role` | Replay. Ended keys try to write and to read. |
| A device ends only the mandate that names it | `keys/device-revocation`, `P4/refusal-is-justified` | Replay, with outdated positions and other keys. |
| A closed account grants nothing, and keeps its audit | `closure/no-grant`, `audit/closure`, `audit/served` | Closures race with grants. |
| A revoked node writes and serves nothing; no mandate ends; a node that was down adopts the secret | `nodes/*`, `receipt/verifies`, the rules on isolated nodes | Replay. Each receipt has the key of its tree size. Most calls to such a node end in the client library. |
| A gateway answers as a voter does, and counts toward no majority | All rules on writes and reads | A third of patients' calls start there. It is on the minority's side of a partition. |
| Segments are verified, repaired and kept by `safe-to-stop` | `segments/all-copies`, `P3/*`, `P6/*`, `P1/replicas-agree` | Old models, manifests and audits are read throughout, and from every replica at the end. |
| Staff read nothing without an entry, which survives a crash and reveals no membership | `access-log/*` | Each model, manifest, export and audit that the auditor got since the node's last disk loss. |
| P8: a researcher gets no manifest, and under criteria no exact count | `P8/*`, `P6/noise-scale` | Versions and rounds from every replica. Each estimate has its margin and bounds, and divides the sum. |
| A session is admitted and fenced like a single check-in | All rules on devices | Also the check-ins that accompany an upload. |
| A rejection stays final, and causes no other | `P1/rejected-is-absent`, `P4/refusal-is-justified` | Rejected grants are resent. The limit of 1,000 is not reached. |
| A write that waits for a majority applies once, and in order | `P1/*`, `P4/write-completes` | The library asks replicas to wait in every outage. |
| The learning rate decays; training waits for the initial query; a budget reserves a query | `P6/bit-exact`, `device/configuration`, `compensation/round-is-payable` | Replay. |
| A disk is recovered once `status` succeeds; Merkle roots agree | `segments/all-copies`, `P6/model-intact`, `P1/merkle-roots-agree` | No replica reports lost history or a diverged member. With a bucket, every segment is uploaded. |
| An upgrade loses nothing, and earlier studies and grants continue | All | One trace across both releases. |

**Not checked here.** [Guarantees](../../docs/reference/guarantees.md) names the product's own tests for the fault cases.

| Area | Promises |
| --- | --- |
| Faults | Failed fsync and full disks; no majority of clocks; quarantine of damaged files; a sole replica with damaged data. Power loss and stalled disks are injected only on separate machines. |
| Timing | The 1 s bound on a hold, the 500 ms election, abort timing, the thresholds of a leadership transfer, a coordinator's failover in about a second, and all load and speed targets. |
| Single attempts | That a replica with a majority never answers a consent write with `unavailable`, and that no call fails in a rolling restart. The clients retry, and only a write's final outcome and total delay are checked. |
| Overload | Quotas other than that of rejected grants. Per-patient fairness; size and connection limits; the 0.5 s limit on the wait of `GetAudit` and `GetReceipt` for a core; that these two take at most an eighth of a client's pooled connections; that single writes do not queue behind audits or batches. |
| Devices | That a valid check-in or upload is accepted, with a token or ticket of any aggregator (only later versions are required); that cohorts fill (`TestEveryCohortFillsInTheFirstHalfOfItsRound`); capacity; refusal codes and retry times; TLS session resumption. |
| Aggregators | That one keeps the first of two conflicting updates (either is accepted); that an accepted update is left out only if its mandate ends or its aggregator fails, and that a drain loses none (such updates are only counted); the memory budget, and encryption of retained updates. |
| Studies | A round's counts and abort reason; `version_limit`; that closing is permanent; that only the owner reads or amends a study; the abort of a round whose result is not finite. |
| Models | Statistic tensors and their outliers (`TestOneDeviceCannotCorruptTheStatisticsOfAModel`); compact payloads; derivations (`TestPublishedDerivationSurvivesACrashAndLeavesOnlyItsModel`); clipping indicators; persistent results; that statistics equal pooled ones (`TestStudyWithoutASampleRunsFromStatisticsToEvaluation`). |
| History | A failing object store, and its encryption (`TestStalledObjectStoreDelaysNoWriteAndLosesNothing`). Segments of records need an hour, or the altered build below. |
| Privacy | The least noise of an estimate; counts in responses other than versions and rounds; that errors and metrics reveal no membership; that an unknown patient and a wrong signature get the same answer; that the device libraries stop and expose only mandated fields. |
| Proofs | Receipts of grants, of a registrar's writes and of versions; that a checkpoint extends an earlier one; an audit's windows after the first; the 5-minute limit on a signed audit request; the refusal of an audit or receipt whose key is rotated while it waits. |
| Operations | Member changes by an operator; backups, and that a restore suspends every mandate; renewal, expiry and revocation by serial number of credentials; refusal of unknown format versions; metrics, health checks and alerts. |
| Other interfaces | Enrollment codes, linked devices, `WatchRounds`, gRPC and JSON, `verify`, statements, FHIR, the portal, the dashboard, the Python library, identity files, built-in models and CSV input, and the commands. |

## Results

Device calls include refused check-ins. The delay is the slowest single write, less the time without a majority.

### With the bound of two turns under faults

All on 16 cores of a shared machine. The last three ran together, with a load average of up to 125.

| Commit | Faults | Replicas | Seed | Fault stages | Writes | Device calls | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fe77560` | All | 3 | 71 | 55 | 141,910 | 1,408,887 | 1,958 | 5.6 s | 0 |
| `e6c085e` | All | 3 | 63 | 55 | 128,080 | 1,436,019 | 1,073 | 7.4 s | 0 |
| `e6c085e` | All | 3 | 72 | 55 | 141,856 | 1,503,102 | 1,231 | 10.1 s | **2** |
| `e6c085e` | Upgrade, all | 5 | 73 | 64 | 224,210 | 2,298,222 | 2,670 | 7.8 s | 0 |

**Open.** Two writes exceeded the 10 s of `P4/write-completes` in `wipe-then-kill-all`. Their answers were right, and came within 0.9 s after the first replica served.
The replicas had taken 8 s: 1.7 s to start, 3.7 s to elect a leader, with one recovery timeout each, and 2.4 s more to serve.
A shortage of CPU or disk time is the likely cause, but it was not measured, and the run was not repeated.

### With sessions, P8 and the upgrade from `1f132b5`

All on a shared 32-core machine, at raised priority, with a load average of 29 to 513.

| Commit | Faults | Replicas | Seed | Fault stages | Writes | Device calls | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `d23dc93` | `recovery` | 3 | 62 | 6 | 16,397 | 119,087 | 116 | 1.9 s | 0 |
| `d23dc93` | Upgrade, `peak` | 3 | 61 | 9 | 46,062 | 327,825 | 435 | 2.9 s | 16 (a) |
| `4eaaf2d` | All | 3 | 63 | 55 | 138,162 | 1,387,617 | 1,867 | 4.2 s | 21 (a), 2 (b), 1 (c) |
| `4eaaf2d` | Upgrade with a bucket, `wipe` | 5 | 64 | 16 | 70,587 | 614,176 | 921 | 5.9 s | 0 |
| `1f37490` | Upgrade, all | 3 | 61 | 62 | 214,807 | 1,824,021 | 2,881 | 3.1 s | 0 |
| `1f37490` | `remote` over loopback, with two kills | 3 | 1 | | 21,690 | 165,035 | 247 | 3.5 s | 0 |
| `adec200` | Upgrade, names that contain `re` | 5 | 66 | 31 | 118,343 | 841,833 | 1,806 | 4.9 s | 0 |

- **(a) Three wrong rules.** They required an appointment from a declined handshake, forbade the owner's exclusion at cluster version 2, and counted turns during the upgrade. The earlier aggregators do not count them.
- **(b) A fault of the product, which `613b6b9` had fixed during the run.** An upload was refused, and yet included. Both came within 0.2 s of a rotation of the secret.
  The attached check-in's token was then invalid, so the accepted upload was refused with it, and its repetition missed the deadline.
- **(c) Open.** A patient got a fourth turn while the fair number was just under 2, in 1 of 3,375 selections. The cause is unconfirmed: [late devices](../bugs/polling-gains-turns-among-late-devices.md) had the same symptom. The rule is unchanged, and the later runs had no such turn in 9,550.

`TestRollingUpgradeUnderLoad` ran to its end three times. The first run lacked the noise seeds. In the other two, no consent, model or audit was wrong.

| Clients | At a load average of 250 | At 30 to 90 |
| --- | --- | --- |
| Released | **Failed.** The history passed, but one of the eight devices had no turn in the few rounds after the upgrade. Four longer upgrades of 32 such devices starved none. | Passed. Revocations had a p99 of 29 ms. |
| Current | **Failed** three limits and 11 cohorts, with lagging generators. | **Failed.** Every limit held, but each study's first round filled only in its second half, before any upgrade. The likely cause is that the generator computes first appointments with the new scheduler. |

### With study management, keys, gateways and segments

All on a shared 32-core machine, at low priority, with a load average of 45 to 305.

| Commit | Faults | Replicas | Seed | Fault stages | Writes | Device calls | Reads | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `c0eb81c`, before the extension | The first 35 | 3 | 1 | 38 | 106,711 | 562,389 | 71,761 | 621 | 1.7 s | 0 |
| Just after `c0eb81c`, with uniform weights | All | 3 | 23 | 54 | 139,856 | 1,163,983 | 94,715 | 1,648 | 3.2 s | 1 (a) |
| The same | All | 5 | 25 | 54 | 170,038 | 1,293,139 | 150,338 | 1,912 | 4.3 s | 1 (a) |
| Before `0b0c3d9`, with skewed weights | `kill-gateway` | 3 | 7 | 1 | | | | | | 2 (b) |
| `8f763ce` and the fix of (b) | Upgrade, all | 3 | 33 | 53 | 157,414 | 1,287,583 | 85,760 | 1,920 | 9.3 s | 0 |
| The same | Upgrade, all | 5 | 35 | 55 | 143,343 | 1,138,357 | 134,603 | 1,612 | 9.9 s | 0 |
| `df7ea18` | All | 3 | 43 | 54 | 157,252 | 1,196,393 | 101,811 | 1,886 | 5.1 s | 0 |
| `df7ea18` | All | 5 | 45 | 54 | 143,066 | 1,154,009 | 141,960 | 1,793 | 4.4 s | 0 |
| `df7ea18`, altered to archive records after 5 s | All | 3 | 53 | 54 | 143,610 | 1,139,059 | 98,299 | 2,043 | 8.1 s | 0 |
| `df7ea18` | Upgrade, `peak` | 3 | 33 | 8 | 30,070 | 150,938 | 9,984 | 90 | 2.3 s | 0 |
| `0e5c3cb` | `peak`, three times | 3 | 3 | 6 | 56,319 | 272,533 | 19,303 | 270 | 1.7 s | 0 |
| `0e5c3cb` | Upgrade, all | 3 | 33 | 53 | 155,115 | 1,239,586 | 93,474 | 1,934 | 3.4 s | 0 |
| `0e5c3cb` | All | 5 | 55 | 54 | 178,187 | 1,222,904 | 184,411 | 2,122 | 4.6 s | 0 |

The last two had 160 rollbacks, 104 exclusions, 106 queries, 54 exhausted compensation budgets, 270 versions with capped weights, 58 closures, 1,223 device revocations,
485 disabled keys and 57 segments. None of their 6,412 contended selections was early. The altered build wrote 146 segments.

- **(a) A wrong rule.** It looked for the final export in an access log that was read before that export.
- **(b) A fault of the product, fixed in `0b0c3d9`.** An aggregator subtracted an omitted update with its capped weight, from a sum that had its whole weight. The rest stayed
  in the published model. The coordinator omits duplicates, and updates whose revocation the aggregator has not yet seen. It needed no node failure.
- **Three delays were near the limit of 10 s,** in runs during which the load average passed 200. Their cause is unknown, because a passing run keeps no trace.
  The report now names the fault of each delay above 2.5 s. The last four runs looked for the cause, and had no delay above 4.6 s.
- Short runs during development corrected three more mistakes of the checker: a rollback has no open position, an empty export is not logged,
  and the library sends nothing if a call names a revoked node.

`remote` was rehearsed for 80 s over loopback, with a killed replica and aggregator, all nodes killed, and an emptied disk: 397 versions, and no violation.

### With signed terms, privacy and appointments

All on a shared 32-core machine, at low priority, with a load average of up to 110.

| Commit | Faults | Replicas | Seed | Fault stages | Writes | Device calls | Reads | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Just before `9c96df0` | `recovery` | 3 | 1 | 5 | 10,609 | 47,199 | 6,512 | 63 | 0.5 s | 2 (a) |
| `9c96df0` | All | 3 | 22 | 38 | 105,070 | 582,820 | 69,256 | 689 | 2.0 s | 2 (a) |
| `9c96df0` | All | 5 | 23 | 38 | 110,185 | 591,893 | 110,788 | 726 | 2.2 s | 1 (b) |
| Just after `9c96df0` | `aggregator`, twice | 3 | 1 | 12 | 53,616 | 207,284 | 30,193 | 294 | 0.5 s | 6 (c) |
| `7f815e1` | All | 3 | 24 | 38 | 109,486 | 677,496 | 67,332 | 777 | 2.5 s | 7 (a) |
| `7f815e1` | All | 5 | 25 | 38 | 120,377 | 716,997 | 110,022 | 840 | 2.4 s | 6 (a), 1 (d) |
| `bb26e99`, which fixes (a) | All | 3 | 22 | 38 | 112,045 | 683,627 | 70,256 | 791 | 2.5 s | 0 |
| `bb26e99` | All | 5 | 23 | 38 | 110,976 | 693,078 | 103,457 | 788 | 2.6 s | 0 |
| `b7394ef`, with the narrower rule (c) | All | 3 | 22 | 38 | 85,957 | 657,577 | 47,291 | 560 | 3.3 s | 0 |
| `b7394ef`, with the narrower rule (c) | All | 5 | 23 | 38 | 90,807 | 694,135 | 68,381 | 572 | 3.8 s | 0 |
| `a45416a` | All | 3 | 22 | 38 | 112,487 | 573,345 | 76,645 | 722 | 1.5 s | 0 |
| `a45416a` | All | 5 | 23 | 38 | 117,667 | 562,766 | 123,931 | 727 | 1.8 s | 0 |

The two runs of `bb26e99` had 21,849 charged contributions, 905 mandates with an exhausted budget, 295 approvals, 45 suspensions and 45 revocations by name.
3 of their 5,686 contended selections were early, all during faults.

The author of [the third review](third-review.md) ran `a45416a` once with each seed. Those runs had 20,161 charged contributions,
and 3 of their 5,055 contended selections were early, all after exempt bookings. In the second, the checker had the same rules and one more counter, for that review.

- **(a) A fault of the product.** A patient was told that a grant was rejected because the study was suspended or its terms had changed, yet it became an active mandate.
  One copy of the write was applied before the reinstatement or revert, and another after it. Some cases had a single client attempt. The ledger now repeats a rejection for every later copy.
- **(b) A wrong rule.** A later page of an audit showed that a mandate had stopped covering two records after the audit's position.
  Coverage is documented as current. The rule now allows that after the first window, if the log confirms it.
- **(c) A rule that was stricter than the design.** 6 of 789 selections were early. The five that were traced followed a partition or SIGKILL of aggregators,
  which loses the latest bookings of devices that omit their proofs. The rule now exempts only such bookings: see [its review](second-review.md).
- **(d) A fault of the product, fixed in `435585b`.** A later page of an audit showed a mandate as covering that never did, because the patient
  had replaced it between two pages. It takes over 1,000 writes by one patient, and does not affect the fence.

### Before signed terms, `9d78326`

| Machine | Replicas | Seed | Fault stages | Writes | Device calls | Reads | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shared, 3 cores | 3 | 18 | 33 | 76,088 | 302,497 | 54,893 | 351 | 2.9 s | 0 |
| Shared, 3 cores | 3 | 19 | 33 | 75,378 | 288,843 | 51,079 | 338 | 2.7 s | 0 |
| Shared, 3 cores | 5 | 20 | 33 | 78,392 | 325,103 | 75,868 | 363 | 3.0 s | 0 |
| Shared, 3 cores | 5 | 21 | 33 | 81,107 | 324,675 | 77,264 | 374 | 4.4 s | 0 |
| Four machines | 3 | 3 | 13 | 98,107 | 344,929 | 57,837 | 518 | 6.3 s | 0 |

No run failed or was repeated. The four runs on the shared machine ran in parallel. It has 32 cores, and its load average was 42 to 61.
The recorder stalled for at most 0.2 s. In the five runs, 1,944 versions had 92,212 contributions. 11,052 accepted updates were fenced out,
1,122 were left out although their mandates still covered the round, and 831 publication attempts were repeated.

"Four machines" is `promisecheck remote` for 320 s against three 2-core machines with a replica and an aggregator each:

| Fault | Count | Duration |
| --- | --- | --- |
| Power loss of each machine in turn, which drops unsynced writes | 3 | 5 s |
| Power loss of all | 2 | 4 s |
| Partition: one server from the others; one from the others and the clients; one-way | 3 | 8 s |
| Partition of all servers from each other | 1 | 5 s |
| A disk capped at 10 operations a second, on each in turn | 3 | 12 s |
| A machine destroyed and replaced by an empty one | 1 | 37 s |

No log shows a node that exited by itself; the destroyed machine's logs lack their last 16 s.
Each of the three stalled disks caused a leadership transfer. The empty replica voted 2.4 s after its start.
The replacement delayed the second power loss of all until about 1 s after the 320 s. The load was still running, because it ends only after two more versions of each study.
The recorder does not know of these faults. So that row's delay includes the time without a majority, and the 10 s limit,
the three rules on isolated nodes and the search of the logs do not apply.

### Earlier commits

| Machine | Replicas | Seed | Fault stages | Writes | Device calls | Reads | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shared | 3 | 2 | 33 | 82,563 | 341,716 | 54,692 | 368 | 2.6 s | 0 |
| Shared | 5 | 2 | 33 | 81,906 | 337,842 | 87,478 | 388 | 3.9 s | 0 |
| Shared | 3 | 7 | 33 | 71,522 | 301,326 | 51,706 | 330 | 3.8 s | 0 |
| Shared | 5 | 7 | 33 | 73,874 | 327,863 | 80,794 | 366 | 3.7 s | 0 |
| Shared, only overlapping faults | 3 | 3 | 12 | 40,182 | 261,658 | 38,261 | 162 | 2.2 s | 0 |
| Shared, only overlapping faults | 5 | 3 | 12 | 47,862 | 284,703 | 60,575 | 218 | 1.9 s | 0 |
| Idle | 5 | 3 | 33 | 89,433 | 332,599 | 100,500 | 409 | 3.6 s | 0 |
| Idle | 3 | 4 | 33 | 91,127 | 314,595 | 64,722 | 379 | 3.0 s | 0 |
| Idle | 5 | 5 | 33 | 79,737 | 293,976 | 98,991 | 346 | 3.0 s | 0 |
| Idle | 3 | 6 | 33 | 81,821 | 281,502 | 56,395 | 342 | 1.8 s | 0 |

On commit `16dd4cf`:

| Machine | Replicas | Seed | Fault stages | Writes | Device calls | Reads | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Idle, 3 cores | 3 | 8 | 33 | 81,211 | 305,729 | 62,812 | 350 | 2.1 s | 0 |
| Idle, 3 cores | 5 | 9 | 33 | 95,922 | 341,045 | 104,746 | 421 | 4.4 s | 0 |
| Idle, 3 cores | 3 | 10 | 33 | 96,206 | 325,532 | 69,895 | 394 | 2.8 s | 0 |
| Idle, 3 cores | 5 | 11 | 33 | 84,306 | 315,852 | 91,176 | 390 | 4.2 s | 0 |
| Four machines | 3 | 1 | 13 | 103,660 | 315,006 | 66,657 | 477 | 7.2 s | 0 |

On commit `87f95f7`, where no run failed or was repeated:

| Machine | Replicas | Seed | Fault stages | Writes | Device calls | Reads | Versions | Delay | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Shared, 4 cores | 3 | 14 | 33 | 83,257 | 274,490 | 62,009 | 340 | 2.9 s | 0 |
| Shared, 4 cores | 3 | 15 | 33 | 97,268 | 293,111 | 70,869 | 389 | 2.7 s | 0 |
| Shared, 4 cores | 5 | 16 | 33 | 92,052 | 310,334 | 101,799 | 386 | 3.9 s | 0 |
| Shared, 4 cores | 5 | 17 | 33 | 86,723 | 303,149 | 99,402 | 379 | 3.3 s | 0 |
| Four machines | 3 | 2 | 13 | 98,958 | 340,417 | 58,009 | 514 | 6.4 s | 0 |
| Shared, a 15 s rehearsal of the previous row | 3 | 1 | 2 | 10,154 | 21,685 | 6,932 | 33 | 0.3 s | 0 |

Both runs on four machines had the same kinds and counts of faults as that of `9d78326`, and their delays also include the time without a majority.

At `6fb3a23`, seed 12 with 3 replicas and seed 13 with 5 had no violation, in 395 and 378 versions. The run on separate machines was not repeated.

In the six earlier runs on the shared machine, 1,832 versions had 85,508 contributions. 12,312 accepted updates were fenced
out, and 906 publication attempts were repeated. Another 2,307 accepted updates were left out although their mandates
still covered the round, which the documents allow after an aggregator fails.

Ten earlier runs, with earlier checkers:

- Two passed (seed 1).
- Four (seeds 2 and 3) failed `P4/write-completes` with delays of 34 to 82 s, one also missed the 60 s recovery, and in two a node
  got SIGHUP from the launching shell. They ran at low priority with a load average above 200, which also starves the proxies.
  The limits were kept. The same seeds pass above, on later commits and with more CPU, so starvation is the likely cause, but it was not measured then.
  The report now has `max-recorder-stall-ms`. One log showed a real cost: a replica's recovery timeout expired 0.6 s after a
  leader had appeared, it went back to probing, and the leader lost its majority for another second.
- Four on idle machines, and one of the previous four, failed only or also the audit rules. Audits had just been divided into
  windows of 1,000 writes, and the checker still expected all mandates on the first page. It now follows the documented windows.

## The checker can fail

`go test ./promisecheck` records a real run, alters it in 61 ways, and requires the matching rule to report each.
Ten servers with one line changed were also run:

| Change | Detected by |
| --- | --- |
| `Publish` skips the fence | `P2/fence`, 83 of 3,478 contributions |
| An excluded update is not subtracted | `P6/bit-exact`, 50 of 53 versions |
| Audits skip the read barrier | `linearizable/audit`, 54 of 1,200 |
| A cold start ignores rollback evidence | `P1/durable`, 1,379 of 3,284 receipts. At first the checker did not finish: its search over conflicting updates is now bounded. |
| The leader stamps its own clock | `time/not-behind`, 4 of 89 |
| A regrant resets the spent budget | `P7/budget`, 94 of 442 contributions |
| Every amendment keeps consent | `P7/signed-or-narrower-terms`, 55 of 1,801 |
| The noise is 10% smaller | `P6/noise-scale`, 15 of 18 versions |
| Every round has the same seed | `P6/noise-is-independent`, 13 of 17 |
| The freshness bound is 200 s | **Missed at first**, because the rounds had closed after 2 s. Now any answer from the view counts: 3,970 of 3,970. |

### That test on two busy cores

No study published for two minutes. The cause was the recorder, whose 800 polling devices saturated its own scheduler. Each row had three busy loops on the same cores.

| Recorder | Its longest stall | Result |
| --- | --- | --- |
| With the nodes' proxies | Not recorded | Heartbeats waited in the proxies. A third of the check-ins met a stale view, and coordinators changed every few seconds. |
| Without proxies | 1.6 s | No stale view or new coordinator, but 82% of the uploads were refused, nearly all as late. |
| Also at most 8 concurrent polls | 0.6 s | Writers and readers starved the polls, and most mandates had ended before enough rounds filled. |
| **At most 16 polls, writers and readers together** | 0.07 s | It passed in 30 s. |

Runs with faults keep the proxies and have no such bound.

## Assumptions about libraries

The code was compared with the source of raft 3.7.0 and crypto/tls, and read for its use of Pebble, net/http and Connect.
Three faults were reproduced, and each reproduction was repeated after its fix. The fault runs found none of them.

| Assumption | Fact | Before | After |
| --- | --- | --- | --- |
| `tls.Conn.CloseWrite` leaves the deadline alone | It sets the write deadline to now, and the poller flushes its buffer only afterwards | At 1 Mbit/s with `Connection: close`, 5 of 6 models of 125 to 450 KB were truncated | 0 of 6 |
| Raft repeats a ReadIndex until it succeeds | Only a heartbeat response completes one, and a sole member gets none | After a removal down to one replica, reads stopped for good in 8 of 10 seeds | 0 of 10 |
| Connect's read limit bounds a request's memory | It bounds encoded bytes; 4 MiB of empty writes decode to 180 MB | 16 anonymous batches took a replica to 3.0 GB | 264 MB |
