# Review of changes of tests

The reviewer is a model that wrote none of the product or of these changes. It then extended [the promise check](promise-check.md).

| Change | Verdict | Reason |
| --- | --- | --- |
| The promise check's faults on the one supervisor, `f559196` | **As strict** | Rules, scenarios and random draws are the same. A node now has 10 s after SIGTERM, not 60 s, and a failure status at shutdown is an incident. The proxy drops a connection that was opened and abandoned within one partition, which had carried only a TLS ClientHello. |
| A budget for the promise check's studies, `bef95e1` | **As strict** | The default budget would have stopped studies. Versions must now also match their configuration. No run reached the new budget, so a further study now exhausts its own. |
| The rolling upgrade's load in four processes, `c472c09` | **As strict** | The workload, seed, limits and checker are the same, and all shards' histories are checked. More of the load reaches the servers. From the code: the reviewer did not run it. |
| Its variant `released_clients` | **Less strict than the original, which cannot pass** | The released generator ignores `retry_after_ms`. With every device selected, the cohort limit cannot fail, and it has 15% of the mandates. Consent, models and latency have the same limits. |
| No minimum cohort on real processes, `0ee1f67` | **Less strict; now closed** | See below. |
| The weight cap in the oracles, `3a09878` | **Less strict in the simulation; now closed** | See below. |
| The tests of segments, `57ab068` | **Less strict; now closed** | The repair test damaged whichever of two segments sorted first, and read no model. It now damages both, and reads both. The test of the object store is as strict. |
| The large model's tolerance, `a034e76` | **Less strict, as the product is** | One weight may be off by 1/125, not 1/10,000, because it is sent in 8 bits. The mean and the statistic keep 1/10,000, so a bias or an update of zero still fails. |
| Smaller studies in two tests of first appointments, `8005da1` | **Less strict; mostly closed** | They now avoid aligned turns. The test of those now also requires the spread over mandate indexes. It checks the standby at one load, not three. |

A second model, which wrote none of them, reviewed these:

| Change | Verdict | Reason |
| --- | --- | --- |
| One fixture with a hang timeout of 5 minutes, `4f95e18` | **Less strict; now closed** | The timeouts were 3 and 4 minutes. They are the only bound in `WaitUntil`, so a repair or a recovery that took 4.5 minutes passed. No other time in the commit changed. All tests now have 3 minutes. |
| Replacing an unresponsive WebKit session, `7f875a2` | **Less strict; reverted** | The probe ran after the portal had loaded, so it could not tell a hung driver from a portal that blocks its main thread. A hang in one load of ten failed one test in a hundred. |

## Since `1f132b5`

A third model, which wrote none of the product or of these changes, reviewed them. It read the tests that it did not change, and did not run them.

| Change | Verdict | Reason |
| --- | --- | --- |
| P8 in the promise check, `ca74e65` | **Stricter** | The auditor's reads have the same rules, and the researcher's are additional. It had no study with criteria, and has one now. |
| `appointments/lead` for `not-early`, `157cdb3` | **Less strict; tightened** | The design now permits early turns. But a patient without coverage gathered unlimited credit, so the rule loosened as a run went on. Credit now ends at four turns, as promised. |
| `bench` accepts a commitment for a manifest, `bdbb289` and `d7a6688` | **As strict** | The commitment must be the record's hash, and such a reply counts neither as a served manifest nor toward publication time. |
| `bench` follows clock steps, `96a3f87` | **As strict without a step** | Each bound is then one instant. Local runs take steps from the machine's clock. Runs on many machines take them from the ledger, so a wrong jump of ledger time is only a warning there. The promise check's `time/*` rules still fail on one. |
| More generators for waiting writes, `b1003ef` | **As strict** | The events and limits are the same, and fewer writes wait for a file descriptor. |
| A hang timeout of 3 minutes; no replaced WebKit session | **Stricter** | Confirmed. |
| `TestCohortsFillBeforeAndAfterCrashes` | **New** | It requires four checked rounds, so it cannot pass without checking. |
| `TestNoDeviceGetsMoreThanTwoTurnsAhead` for `TestPollingAndRegrantsDoNotRaiseAShare` | **Changed with the promise** | It bounds each device in each round, not a group's mean. In its six turns, that permits 1.33 times the share, not 1.2. It compares with the lower quartile of honest devices, and only `-long-fairness` with all. |
| `TestKilledDeviceKeepsItsBudgetTicketAndRevocation` | **New** | It requires exact counts of contributions and revocations. It kills processes, so it cannot show a missing fsync. |
| `TestFullDisksStopModelsButNotRevocations`, `9785256` | **Stricter** | The round still opens on full disks, every assertion remains, and two are new. |
| `test/simulation` | **As strict** | Faults, seeds and oracles are the same. Selected devices now keep their appointments too. None uses a session, so the promise check's devices now do. |
| The portal's restart and restore tests select a device | **As strict** | One more click, with the same assertions. |
| `TestAppointmentsSurviveTheLossOfEverySchedule`, `10c58d3` | **Less strict; partly closed** | It had lost its only assertion on turns. No device may now get three in the first rotation, as 133 of 5,000 do without proofs. The loss still raises those with two from 379 to 841. Before, none came early. |
| `TestRotationIsEvenAndOverbookingBounded` skips rounds 2 to 8 | **Less strict, as the product is** | Those rounds have 2.5 arrivals for each member of the cohort, and round 2 has 4.6, against the design's 1.25. The excess is declined before the handshake. The test now bounds their check-ins. |
| `TestStudiesSelectADeviceIndependently` is deleted | **Less strict, as the product is** | Turns are [aligned](../decisions/alignment.md) on purpose, so manifests reveal a mandate's phase. |
| A write's backoff from replicas that shed connections, in Go and Python, `efa7ae4` | **Less strict, as the product is** | A write may dial them 400 times in ten minutes, not 70, so that a backlog drains in time. Silent ones get 25, not 600. The new tests bound the interval on both sides, but none bounds the dials of the first 8 s in Go. |
| Other tests of `replica`, `server`, `client` and `aggregation` | **As strict** | They follow new signatures and the new scheduler, or ended with version 1 of the device API. |
| `TestLostObjectsAreReportedAndRepairedFromABackup` waits for the deletion of fetched models, `fe6d042` | **As strict** | The wait establishes the loss that the unchanged assertions count. |
| The upgrade starts from `1f132b5`, by this reviewer | **Reviewed below** | Neither upgrade check could start from that release. Both now run their whole workload on the mixed cluster. The promise check no longer has grants of format 1, and counts no turns during the upgrade. For the released generator, a publication ends when its commitment is readable. |

A fourth model, which wrote none of these changes, reviewed them from the code. Of their tests, it ran only `TestCohortsFollowCapacity`.

| Change | Verdict | Reason |
| --- | --- | --- |
| `appointments/lead` counts no turns during an upgrade, `9df9f0d` | **As strict without an upgrade; less strict with one** | Released aggregators count no turns, so the exemption is necessary. But the fair number keeps rising, so each patient leaves the upgrade with up to four turns of credit. The rest of that run permits a lead of up to six, not two. |
| A declined handshake is not a refusal, `9df9f0d` | **Correct; slightly less strict** | It has no reply, so it cannot name an appointment. A patient with only declined handshakes in a round no longer counts as present, which raises the fair number. If the client's message changes, the check fails. |
| The forbidden exclusion names the private study before an upgrade, `9df9f0d` | **As strict** | Cluster version 2 admits the owner. At version 3 the call is unchanged. |
| The promise check upgrades from `1f132b5`, `23a3473` | **Stricter for this upgrade** | The mixed cluster gets the whole workload, and the exemptions for cluster version 1 are deleted. Grants of format 1 and studies of that version no longer meet faults. `TestUpgradedLedgerAgreesWithNaiveReplay` and `test/compatibility` cover them without faults. |
| `TestRollingUpgradeUnderLoad` from `1f132b5`, `2d7edab` and `1f37490` | **Stricter** | `released_clients` has all mandates, not 15%, and real cohort limits. The eight real devices still train without privacy. |
| Publication is timed by its commitment, `12c33ca` | **As strict for history format 4** | Only an earlier generator's reads are affected, and it cannot get a manifest. The commitment must be the record's hash. `current_clients` times the manifest on the same workload. |
| Both copies of a resent upload are recorded, `4c3987b` | **Correct** | The first copy has no answer, and may be in a manifest like any such upload. It is recorded only for a reused connection that was not known to be closed. The rules for consent, selection and sums are unchanged. |
| `TestCohortsFollowCapacity` permits 200 ± 30, not ± 20, `403b663` | **Less strict; mostly closed** | The twelve rounds have 206 to 221 check-ins, with a mean of 210.5, so one exceeds the earlier limit. The lower limit is 180 again, and the mean must not exceed 220. One round may still have 230. |
| Jitter counts as saturation for one minute, not for 0 s, `65b88bb` | **Less strict, as the product is** | A new delay now starts pacing at once. The durations are still exact. |
| Defects inside Python's `fit` give zeros, `2bba6d6`; a declined device returns with a random token, `9468c54` | **Changed with the product** | Both assert the new behavior exactly. |
| The scrub's test, `52c2047`; `assert` for `require`, `f2e5493`; reserved addresses, `ec6d95e`; the browsers' lookup, `5459e12` | **As strict** | The limits and expected counts are the same. |
| Rounded downloads in `bench`, `dd1aa29` | **Stricter** | Their values are now compared with the version's. |
| Concurrent steps of CI, `151546f` | **As strict** | Every step remains, and any failure fails the run. |

## Cohorts

`TestCohortsFillInRandomWorkloads` requires the same 99% in the first half of each round, for 150 workloads. It runs only package `schedule` and the pacer, and models
quota and the exchange of bookings. The same commit also lengthened the rounds of `tiny.json` and lifted its audit limit. Both were timing, and `bench` keeps the default of 99%.

`TestEveryCohortFillsInTheFirstHalfOfItsRound` now requires 99% of the production aggregators and coordinator, on a simulated clock. It fails if the coordinator gives out 90% of the quota.
Its devices use API version 1 and `retry_after_ms` in oversubscribed studies, which `released_clients` leaves to eight devices.

The real-process fault test has its minimum of 99% again. That alone checks nothing, and never did: its recovery windows cover the run from second 1 to the end.
`TestCohortsFillBeforeAndAfterCrashes` has the same patients and consent events with rounds of 12 s, and requires that four rounds were checked.

## The weight cap

The promise check computed the cap from the manifest. The simulation read it from the `Publish` record that it checked, so any cap passed. It now computes the cap too.

Neither oracle had much to check, because uniform weights are almost never capped. With weights over four orders of magnitude, the promise check
found [a violation of P6](promise-check.md#with-study-management-keys-gateways-and-segments) in its first run, without a fault. `TestRandomFaultsWithSkewedWeights` is new, and the earlier seeds are unchanged.

## Exemptions that the promise check lost

- **Early selections,** as [the third review](third-review.md) asked. Only a restart of all aggregators excuses one turn per patient and study, and only a partition
  between them, a pause or a revocation of one excuses three. The two scenarios with 50 overlapping faults also get three in all, which is stricter than the promise.
- **Coverage on later audit pages** must be that of the first page's position.
- **A node with a corrupted file** could exit for any reason in the rest of the run. Its log must now name the corruption.

## The start of a recovery window

In `majority_outage.json`, a round closes at 30.005 s, and the crash is scheduled for 30 s. The window began once the injector had found the leader. When that
took over 5 ms, the whole outage counted as that round's publication time. The window now begins at the workload's time.
A reviewer found that the first version of this change also began the outage earlier, which loosened invariant 9. Outages therefore still begin at the injection.
The time between the two is exempt from the latency limits and from invariant 10.

The same reviewer found that continuing after a clock step of up to 2 ms is slightly less strict than ending the run: the first rounds then have no minimum cohort.

A fifth model, which wrote neither change, reviewed these two:

| Change | Verdict | Reason |
| --- | --- | --- |
| `Fault.Scheduled`, `48ea5ba` | **As the workload defines it** | A window runs from the fault's start, which is `start_seconds`. Its three users are the latency limits, the rounds' report and the checker. Outages and invariants 8 and 9 use the injection, as before. The search for the target bounds the gap: 2 s for the leader, and 250 ms for each server that is not ready. The first window of a single crash also ends that much earlier, which is stricter. Its test covered neither that window nor the outage, and now covers both. |
| The altered trace of `appointments/lead`, `b52aa58` | **As strict** | The rule, the real trace and the assertion are the same. The subtest still needs a violation, and fails if study 1 has no selection. |

## Since `cfa4453`

A sixth model, which wrote none of these changes, read each.

| Change | Verdict | Reason |
| --- | --- | --- |
| The test of recovery windows, `43b3c9f` | **Stricter** | It adds the outage and a single crash. |
| The bound of two turns, `b466bc8` and `1233966` | **Stricter, but it missed a stall** | Earlier limits are the same. Half of the polling devices now send proofs, and a quarter poll once in a round. The new test compares with the honest mean, and runs one seed. Of eight seeds, two rounds in 8,040 exceed its limit. No scenario had both an outage and devices that never return, which [stopped a study](../decisions/lead-bound.md#a-stall-that-the-bound-caused). |
| `appointments/lead` after that change | **The same rule, with less reach** | A device without a proof is now refused beyond the bound, and only the sessions of the promise check send proofs. |
| Rejected grants, `c0a81ad` | **Stricter in the promise check; otherwise changed with the product** | No `QUOTA_EXCEEDED` is justified any more. The bursts of 80 grants no longer reach the limit, which two tests cover without faults. |
| Released devices after an upgrade, `21a836a` | **Less strict in time** | Each of the eight must still contribute, but has another 16 s after the one before it. The earlier limit was shorter than the time between two turns. |
| The simulation's devices send proofs, `60a3397` | **Less strict, as the product is** | The limit of 99% and the seeds are the same, and the protocol always asked for the proof. Without proofs, cohorts filled before `b466bc8`, and can now be short. |
| They also keep an appointment whose round opens late, `88a8957` | **As strict** | A real device cannot know that. The limit and the seeds are the same. |
| First-round standby, `b6c5fb3` and its revert `fccf903` | **As strict** | The test has its earlier values again. |
| `TestRelayedWriteWaitsForAKnownLeader`, `30b0841` | **Slightly less strict** | It now passes the leader's name itself, so it no longer shows that `relayWrite` does. |
| Rendezvous hashing, `89a53a5` and its revert `7cf9ce3` | **As strict** | The test has its exact shares again. |
| Reserved ports, `c52c72b`; the CPU gate's tests; the dashboard's `version_limit`; `GOGC` in generators | **As strict** | No limit, fault or seed changed. |
| The fence by blocks, `482a5ef` | **Stricter** | A new test compares it with the rule for each mandate. |
| Goodput in `bench`, `5fb6885` | **Stricter** | It counts half of a large download's bytes. |

The reviewer changed one test, which has no faults: [its recorder has no proxies and a bound on concurrent calls](promise-check.md#that-test-on-two-busy-cores). Its rules and alterations are the same.
Another model confirmed that runs with faults keep their proxies and unbounded concurrency.

### Removed mechanisms

Each of 34 conditions of the changed code was removed in turn. An existing test failed for 24. Eight more now have a test that fails:

| Removed | Test |
| --- | --- |
| Updates with different scale exponents are not added in int32 | `TestBatchOfUnitWeightsKeepsEachScaleExponent` |
| BLAKE3 needs the aggregators' offer | `TestUploadUsesBLAKE3OnlyIfTheAggregatorsOfferIt` |
| A turn beyond the bound needs the proof; a check-in needs the latest round | `TestCheckInBeyondTheBoundNeedsItsProofAndTheLatestRound` |
| An unreachable coordinator is an outage | `TestUnreachableCoordinatorCountsAsAnOutage` |
| A new epoch resends all bookings | `TestNewCoordinatorGetsAllBookings` |
| A budget's new first waiter takes free memory | `TestWaiterThatBecomesFirstTakesFreeMemoryAtOnce` |
| A public read drops its response while it waits for memory | `TestPublicReadHoldsNoResponseWhileItWaitsForMemory` |

No test of their packages covers the last two: an early check-in advances an appointment only within the bound, and a large upload's receive window grows only while half of the budget is free.

## Restored checks

These are by the author of the fixes, a model.

| Weakened test | Now |
| --- | --- |
| Released devices after an upgrade, `21a836a` | All eight share one limit of 15 s, in publication time. [One of eight runs missed it](../bugs/rolling-upgrade-under-load.md). |
| The simulation's proofs, `60a3397` | It runs [with and without them](../bugs/devices-without-proofs-leave-rounds-short.md). Its retry jitter now follows the seed, which hides [a rare short round](../bugs/short-cohorts-in-random-workloads.md). |
| `TestRelayedWriteWaitsForAKnownLeader`, `30b0841` | It calls `relayWrite` again. |
| `TestTimeoutWithinARequestIsRetryable` | The server's timeout is 1 s again, and the test's handshakes have a separate one. The refusal must come after 1 to 30 s. Originally it could take 60 s. |
| `runForReport` in `test/acceptance` | The exit status must agree with the report, and only time limits and the fraction of rounds on time may be missed. [Every workload](../bugs/weakened-cohort-tests.md) must include half of its updates. |

## Handshake timeouts, pooled connections and cores

A model that wrote none of these changes reviewed them.

| Change | Verdict | Reason |
| --- | --- | --- |
| `HandshakeTimeout` of an hour in the test server of `deviceapi`, `488be4e` | **As strict** | No test there stalls a handshake, and the value applies only before the first request. `TestTimeoutClosesAnIdleConnection` fails if the default is not `StallTimeout`. |
| [Waits for a pooled connection](fault-runs.md#waits-for-pooled-connections) are outside the attempt's timeout | **The limits are as strict; pooled runs retry less** | Latency and recovery limits count from the scheduled time, so they include the wait: see `TestWriteLatencyStartsAtScheduledTimeOrMajorityReturn`. The fault workloads of `test/acceptance` use per-device connections, which have no such wait. |
| Four cores for the replicas of `overload.json` | **Less strict, and not restored** | The workload's limits are the same, and four cores are the default. But those runs are no evidence for `--server-cores 1`, which [missed its p99](second-final-measurements.md). CI runs neither. At `ae4f5aa` and a load average of 55 to 65 on 32 cores, one run with four cores passed, with a p99 of 25 ms. **Both runs with one core failed.** One had a p99 of 47 ms and 15 violations, whose kind was not recorded: [probably short cohorts](../bugs/one-core-overload-violations.md). The other had 107 ms, and two cohorts that were 2.5% short in the first half of their rounds. |

Another model, which wrote none of them, confirmed those three verdicts, and reviewed these:

| Change | Verdict | Reason |
| --- | --- | --- |
| The columns of `TestRemovedColumnIsNotReadUnderANewGrant`, `8629912` | **As strict** | The steps are the same, and begin with the columns of the fixture's grant. It fails without the union in memory, and without the file. |
| A second approval that lowers the charge, `314b0a7` | **Changed with the product** | The removed case required the immediate retirement, which was the bug. The new test requires that the mandate is in the open round and in no later one, also after restarts and a replay. The naive model still forbids a revival. |
| `runBriefOutages`, `de6a361` | **As strict** | The scenario, seeds, rounds and limit are the same. |
| A write that precedes its enrollment, `eab25bc` | **Stricter** | The expected failure's original steps are now a passing test, for three kinds of write. The script shows what remains beyond 5,000 rejections. |
| The progress rule of the promise check | **Stricter** | It exempted the study with rounds of 200 ms from all 19 lasting faults, and now from one. A further run with three replicas, at a load average of 50 to 100 on 32 cores, had no violation. Its longest gap was 13.3 s, beside the distant leader. |
| Two pending connections, `0e5c3cb`; a revoked node as a partition, `93333de` | **As strict now; stricter** | The first test requires the reset of both older connections. The second also checks that a revoked aggregator admits nothing. |

## From `03b5111` to `fc15209`

A model that wrote none of these changes read the changes of existing tests, checkers and CI in that range, and spot-checked those since `1f132b5`.
No file that `workloads/` had at `1f132b5` has changed, every step of CI remains, and no existing test has a new skip.

| Change | Verdict | Reason |
| --- | --- | --- |
| `-ignore-p99` in CI's rolling upgrade | **Less strict, and not restored** | Without the flag, 12 of 19 upgrades passed, at a low priority and load averages of up to 287 on 32 cores. All seven failures had short cohorts, so the flag changed no verdict. Six also missed a p99. No other invariant was violated. |
| `TestFedAvgLearnsRegression` permitted 2%, not 0.01% | **Less strict; restored** | It now also computes the error from the rounded mean. |
| `TestAlignedStudiesHaveFewerDevicesOnFirstStandby` permitted 15%, not one device | **Less strict; tightened** | It permits 3%. The largest error is 2.2%. |
| `TestSustainedOverloadSendsDevicesToTheNextRound` is deleted | **Less strict; restored** | `TestSustainedOverloadRefusesCheckInsWithOverloadedAndThenCohortFull` requires 2,000 `overloaded` refusals from a listening server, then `cohort_full`, and `overloaded` again after a refill. It failed for each of six mutations. It omits the retry time of `cohort_full`, which that refusal no longer has. |
| Margins cover 96% ± 2, not 95% ± 2 | **Changed with the product** | The lower limit is stricter, and the upper one less strict. Evaluations cover 97.1%. |
| `cohorts.json` has a cohort of 120, not 60 | **Stricter in one check, and less strict in another** | Its included fraction is now checked. A round may now lack one device. |
| The statistics test subtracts the noise, `e2a6f46` | **Stricter** | It permits half a margin, not three, and checks the deviation of the noise. |
| `checkUntilCovered`, `527b208` | **As strict** | It repeats only for coverage. The first violation fails. |
| An exception in `appointments/lead`, `d1df2fb`, and its revert `ad38694` | **As strict** | The rule is that of `03b5111`. |
| `TestKnownBugShortCohortsAfterGracefulRestarts` searches 100 seeds, not 10 | **Checks no promise** | It is an expected failure. |

[Short cohorts with other seeds](../bugs/short-cohorts-in-random-workloads.md), [the label target](../bugs/default-epsilon-exceeds-label-target.md) and
[`overload.json` on one core of a busy machine](../bugs/one-core-overload-violations.md) still fail their strict checks.

Ten of the eleven adapted scripts of reported bugs keep their triggers and assertions. Without its aggregator, [that of the rollback](../bugs/aggregator-rollback-evidence-refused.md)
still loses the revocation, so it does not pass by detecting the copy. [The eleventh](../bugs/go-delta-loses-small-variance.md) uses `Update.Parameters`, and still fails with `Update.Delta`.
The control of [the amended clip norm](../bugs/amend-ignores-clip-norm.md) is wrong, because it expects an earlier default.
