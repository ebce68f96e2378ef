# Journal

Each entry has a problem, the options that were tried, their measurements and the wrong guesses. An entry describes the code of its time, and the [manual](../README.md#documentation) describes today's.
The authors, testers and reviewers are models.

| Directory | Content |
| --- | --- |
| [decisions/](decisions) | One design decision each, indexed below |
| [measurements/](measurements) | Runs and reviews, also the failed ones, [indexed below](#measurements) |
| [bugs/](bugs) | One bug each, with its status, cause, fix, test and cost. A **case** there is a tester's script, which is not in the repository. [Known issues](../docs/known-issues.md) lists the open ones. |
| [variants/](variants/README.md) | Patches of the alternatives that were built and not chosen |

## Consent and the fence

- [fence](decisions/fence.md): Retry a rejected publication, and then hold the contributors' writes.
- [exclusion](decisions/exclusion.md): Subtract a revoked update when its revocation arrives.
- [signed-terms](decisions/signed-terms.md): Patients sign the hash of the terms, and the ledger enforces their budgets.
- [signed-writes](decisions/signed-writes.md): Writes sign a validity, and a patient's devices are ledger state.
- [study-management](decisions/study-management.md): Amendments, rollbacks, exclusions and the compensation budget.
- [stated-limits-clients](decisions/stated-limits-clients.md): Which documented limits of the clients are justified.
- [stated-limits-servers](decisions/stated-limits-servers.md): The same for the servers.
- [stated-limits-traffic](decisions/stated-limits-traffic.md): The same for the latency and the refusal of consent writes.

## The ledger

- [recovery](decisions/recovery.md): A restarted replica neither votes nor serves until it knows that its disk is current.
- [quorum](decisions/quorum.md): No recovery lowers the quorum below a majority of the members.
- [cluster-version](decisions/cluster-version.md): A cluster version gates new commands, and replicas compare Merkle roots.
- [leadership-transfer](decisions/leadership-transfer.md): A leader transfers leadership on SIGTERM.
- [group-commit](decisions/group-commit.md): Pacing and deferred messages batch consent writes.
- [ledger-overload](decisions/ledger-overload.md): Windows and priorities keep the ledger committing beyond its capacity.
- [bounded-retries](decisions/bounded-retries.md): A full queue schedules its clients' retries, and ranks revocations before the handshake.
- [write-backlog](decisions/write-backlog.md): A backlog of writes waits on open connections, and replicas pace handshakes.
- [hedged-writes](decisions/hedged-writes.md): A slow consent write is also sent to a second replica.
- [gateways](decisions/gateways.md): Replicas that never vote take patients' connections.
- [caller-quotas](decisions/caller-quotas.md): Lanes and quotas bound what one caller can cost.
- [front-end](decisions/front-end.md): Servers time out a lack of progress, and evict stalled connections.
- [replica-wakeups](decisions/replica-wakeups.md): What a replica's thread wakeups cost, and one transport between replicas.
- [replica-loop](decisions/replica-loop.md): Fewer wakeups and system calls in the replica's loop.
- [replica-memory](decisions/replica-memory.md): A compact consent state for 20 million patients.
- [restart](decisions/restart.md): Opening a large ledger quickly.
- [storm-storage](decisions/storm-storage.md): Replicas defer compactions during a storm.
- [model-store](decisions/model-store.md): The layout of staged and published models on disk.
- [deterministic-simulation](decisions/deterministic-simulation.md): Seeded simulations of the replicas and of the whole exchange.

## History, backups and restores

- [history](decisions/history.md): Old records and models move to immutable segments and an object store.
- [history-loss](decisions/history-loss.md): Lost history is detected, reported and repaired.
- [restore](decisions/restore.md): The backup format, and why a restore creates a new cluster.
- [log-archive](decisions/log-archive.md): No write is acknowledged before an archive outside the cluster has it.
- [complete-restore](decisions/complete-restore.md): A restore keeps the mandates if survivors show that its log is complete.

## Audits and trust

- [audit-index](decisions/audit-index.md): Transposed manifests answer a patient's audit.
- [auditing](decisions/auditing.md): Receipts, exports, replay and audit pages.
- [access-log](decisions/access-log.md): Each replica logs reads in local files. Invitations come from a CSV file.
- [witness](decisions/witness.md): Another organization replays the ledger and cosigns its checkpoints.
- [credential-revocation](decisions/credential-revocation.md): Credentials are revoked by name.
- [node-revocation](decisions/node-revocation.md): Revoking a node rotates its role's secret, and ends no mandate.
- [offline-root](decisions/offline-root.md): Clients pin an offline root key, and follow its statements.
- [server-list](decisions/server-list.md): Servers can move, and clients learn their addresses from responses.

## Rounds and aggregators

- [retention](decisions/retention.md): Updates are retained in memory up to a budget, and then on disk.
- [mirrors](decisions/mirrors.md): A second aggregator retains each update before it is acknowledged.
- [publication](decisions/publication.md): Where the time between a round's close and its version goes.
- [publication-tail](decisions/publication-tail.md): What the slowest publications wait for, with 60 aggregators and between sites.
- [large-models](decisions/large-models.md): Memory, bandwidth and publication with a million parameters.
- [large-retries](decisions/large-retries.md): A retry of a large model sends only the changes of the sums.
- [quota-waits](decisions/quota-waits.md): A check-in waits for the quota of all its studies at once.
- [idle-aggregators](decisions/idle-aggregators.md): Studies without devices cost almost nothing.
- [cheap-aggregators](decisions/cheap-aggregators.md): Compact views and rotating probes make aggregators cheap to add.
- [cpu-sharing](decisions/cpu-sharing.md): An aggregator lowers its own priority beside a replica.

## Scheduling and capacity

- [scheduler-without-bookings](decisions/scheduler-without-bookings.md): The current scheduler: turns follow from the ledger, and aggregators share no schedule.
- [shrinking-invitations](decisions/shrinking-invitations.md): A shrinking study recalls a third of its devices.
- [appointments](decisions/appointments.md): The exchange decides when devices come. Its queue was later replaced.
- [full-cohorts](decisions/full-cohorts.md): Standby devices and measured attendance fill cohorts.
- [alignment](decisions/alignment.md): Whether a device's turns in different studies should coincide.
- [sessions](decisions/sessions.md): One check-in serves all studies, with max-min fair turns.
- [lead-bound](decisions/lead-bound.md): The earlier bound of two turns on a polling device's lead.
- [overload](decisions/overload.md): The first measurements beyond the aggregators' capacity.
- [capacity](decisions/capacity.md): Aggregators measure their CPU and link, and cohorts shrink to fit.
- [narrow-links](decisions/narrow-links.md): Pacing of handshakes and downloads on a saturated link.
- [saturated-link-throughput](decisions/saturated-link-throughput.md): A round that lacks link capacity recalls no devices.
- [yielding](decisions/yielding.md): Training yields to consent writes that share its machine or link.

## Sites

- [site-emulation](decisions/site-emulation.md): `bench` and `up` emulate the delays and rates of links.
- [link-health](decisions/link-health.md): One table of link health replaces eight detectors.
- [leader-placement](decisions/leader-placement.md): The leader moves to the preferred or best placed site, and clients use near servers.
- [round-trips](decisions/round-trips.md): The round trips of a revocation and of a publication.

## The cost of an update

- [device-server](decisions/device-server.md): The device port has its own poller instead of `net/http`.
- [connection-cost](decisions/connection-cost.md): What a TLS connection costs, and which changes reduce it.
- [update-cost](decisions/update-cost.md): An update's CPU time, by purpose.
- [device-transport](decisions/device-transport.md): Returning devices resume TLS without public-key operations.
- [device-path](decisions/device-path.md): The remaining cost of a connection and a check-in.
- [update-path](decisions/update-path.md): The cost of an upload, its mirror and a round.
- [kernels](decisions/kernels.md): Vector kernels for the sum and the norm.
- [signature-lanes](decisions/signature-lanes.md): Ed25519 verification in vector lanes, which was removed for lack of a review.

## Privacy

- [noise](decisions/noise.md): An exact discrete Gaussian, with the same noise in each retry.
- [researcher-view](decisions/researcher-view.md): Researchers get commitments and estimates, and no manifests.
- [secret-threshold](decisions/secret-threshold.md): A secret threshold of contributors hides the latest patient's eligibility.
- [wasted-budget](decisions/wasted-budget.md): A device that cannot train spends no budget.
- [private-training](decisions/private-training.md): The first defaults under noise, and the limit on a cohort's noise.
- [private-defaults](decisions/private-defaults.md): Defaults that follow from the noise.
- [rare-outcomes](decisions/rare-outcomes.md): An optimizer and row weights with which rare outcomes converge.
- [row-weighting](decisions/row-weighting.md): Every row has the same weight, whatever a patient's number of rows.

## Models, tables and statistics

- [quantization](decisions/quantization.md): Updates of 16, 8 or 4 bits, and rounded downloads.
- [tensor-kinds](decisions/tensor-kinds.md): Small updates, batch statistics and data types.
- [clipping](decisions/clipping.md): The clipped share, and the bound on one device's weight.
- [server-optimizer](decisions/server-optimizer.md): FedAdam keeps its state in the model file.
- [model-graphs](decisions/model-graphs.md): A model's layers travel as data.
- [model-export](decisions/model-export.md): Predictions, ONNX and model cards.
- [simulation](decisions/simulation.md): `study simulate` shares the code of devices and servers.
- [tables](decisions/tables.md): An ambiguous table is an error.
- [cells](decisions/cells.md): One reader for cells, in criteria, labels, features and statistics.
- [typed-columns](decisions/typed-columns.md): Terms declare each column's type.
- [readers-without-columns](decisions/readers-without-columns.md): A reader of whole fields skips a study that has removed a column.
- [samples](decisions/samples.md): Terms define columns from timestamped health samples.
- [queries](decisions/queries.md): Statistics and evaluations are rounds.
- [evaluation](decisions/evaluation.md): Clamped shares, AUC and calibration show a bad model.
- [inference](decisions/inference.md): Confidence intervals, survival curves and subgroups.

## Clients and the portal

- [client-connections](decisions/client-connections.md): The Go library's connections.
- [client-timeouts](decisions/client-timeouts.md): Timeouts measure a lack of progress, and grow.
- [command-timeouts](decisions/command-timeouts.md): `--timeout` limits retries, and not transfers.
- [device-congestion](decisions/device-congestion.md): Devices back off in a congestion.
- [device-sessions](decisions/device-sessions.md): A device's session survives the end of its process.
- [device-status](decisions/device-status.md): Devices report why they do not contribute.
- [python-client](decisions/python-client.md): The Python library runs Flower clients, and enforces the mandate.
- [python-training-failures](decisions/python-training-failures.md): Python uploads zeros also when `fit` hangs or crashes.
- [portal](decisions/portal.md): Where the page is served, enrollment codes and device linking.
- [portal-failures](decisions/portal-failures.md): The portal under storage, upgrade and network failures.
- [portal-outbox-and-devices](decisions/portal-outbox-and-devices.md): One outbox of revocations, devices from the ledger, and renewal.
- [recovery-codes](decisions/recovery-codes.md): Recovery codes, second browsers and device revocations.

## Benchmarks and tests

- [load-generator](decisions/load-generator.md): The load generator runs the library's own sessions.
- [clock-steps](decisions/clock-steps.md): The checker converts times across steps of the wall clock.
- [test-duration](decisions/test-duration.md): Parallel tests and one shared binary shorten the test run.
- [test-concurrency](decisions/test-concurrency.md): Constant bounds keep the tests' clusters from starving each other.

## Measurements

[Performance](../docs/performance.md) has the current figures. Each of these entries names its commits.

### Speed and scale

- [baseline](measurements/baseline.md): The first commit on which the main job ran, and later ones against it.
- [roofline](measurements/roofline.md): The hardware limits of an update, a consent write and the reference workload.
- [final-measurements](measurements/final-measurements.md): The first series of all workloads.
- [second-final-measurements](measurements/second-final-measurements.md): The second series, at `539eb0b`.
- [third-measurements](measurements/third-measurements.md): The third, with sessions and quotas.
- [fourth-measurements](measurements/fourth-measurements.md): The fourth, with deferred compactions.
- [cost-of-fixes](measurements/cost-of-fixes.md): What the bug fixes of 1716145b cost together.
- [storm-runs](measurements/storm-runs.md): Storms with the log archive, mirrors and sites.
- [release-figures](measurements/release-figures.md): Three pairs against 1716145b, and other workloads on 32 idle cores.
- [remaining-costs](measurements/remaining-costs.md): No further local change gains 2%, and device status costs under 1%.
- [main-number](measurements/main-number.md): Large updates gain 8%, and what keeps all three ratios below their minimums.
- [release-commands](measurements/release-commands.md): The times of the researcher's commands and library calls.
- [release-workloads](measurements/release-workloads.md): This release's workloads on six cores.
- [scale](measurements/scale.md): The first runs with 2 and 20 million patients.
- [separate-servers](measurements/separate-servers.md): The Commons on three separate servers.
- [tenfold-latency](measurements/tenfold-latency.md): The revocation tail at ten times the Commons.
- [scale-runs](measurements/scale-runs.md): Both loads with the rebuilt scheduler, mirrors and hedging.
- [time-breakdown](measurements/time-breakdown.md): Where the time goes at both loads, by stage and by machine.
- [consent-writes](measurements/consent-writes.md): Consent writes against etcd.
- [audit-load](measurements/audit-load.md): The cost of audits under load.
- [growth](measurements/growth.md): The growth of memory and disk.
- [device-cost](measurements/device-cost.md): What an update costs a device.
- [device-traffic](measurements/device-traffic.md): Whether the benchmark sends what real devices send.
- [training-results](measurements/training-results.md): Accuracy on real tables and ECG.

### Checks and reviews

- [promise-check](measurements/promise-check.md): An independent checker of the documented promises.
- [fault-runs](measurements/fault-runs.md): Generated fault schedules on real processes.
- [mutation-check](measurements/mutation-check.md): Whether tests fail without each safety mechanism.
- [final-check](measurements/final-check.md): All checks after the last fix of 1716145b.
- [release-check](measurements/release-check.md): The promises, checked under faults on this release.
- [release-cases](measurements/release-cases.md): The scripts of 170 reported bugs, on cluster version 4.
- [release-review](measurements/release-review.md): A review of the last changes of this release.
- [psk-review](measurements/psk-review.md): The devices' TLS resumption, compared with RFC 8446.
- [admitted-remainders](measurements/admitted-remainders.md): A result for each of the 116 remainders and limits that 1716145b admitted.
- [walkthrough](measurements/walkthrough.md): The manual, followed from a clean clone.
- [release-walkthrough](measurements/release-walkthrough.md): Three sites, a restore and an upgrade, followed by a model from a release archive.
- [design-review](measurements/design-review.md): The structure of the code.
- [independent-reviews](measurements/independent-reviews.md): Privacy accounting, the rule on full cohorts, and changed fault tests.
- [second-review](measurements/second-review.md): Changed fault tests, durability and retries.
- [third-review](measurements/third-review.md): Three changed fault tests.
- [fourth-review](measurements/fourth-review.md): Where features interact.
- [fifth-review](measurements/fifth-review.md): Whether the benchmark can fail.
- [fault-test-review](measurements/fault-test-review.md): Changes of tests since 1f132b5.
- [remaining-faults](measurements/remaining-faults.md): Five known faults, and the device side.
- [reference-samples-and-graphs](measurements/reference-samples-and-graphs.md): Samples against pandas, graphs against PyTorch, and exports against onnxruntime.
- [reference-inference](measurements/reference-inference.md): Intervals and survival against statsmodels and lifelines, and attempts to learn eligibility.
- [witness-review](measurements/witness-review.md): The witness, and a recorded load with faults.
- [answer-leads](measurements/answer-leads.md): Histograms on devices, F16 downloads, clamping and momentum.
- [device-leads](measurements/device-leads.md): Suspicions about devices, and the result of each.
- [operator-leads](measurements/operator-leads.md): Seven suspicions about the operator's commands, and the result of each.
- [server-dependencies](measurements/server-dependencies.md): Each file, log and service of an aggregator, portal, dashboard and witness, made slow, full, damaged and absent.
- [replica-dependencies](measurements/replica-dependencies.md): The same for each file of a replica.
- [archive-review](measurements/archive-review.md): The log archive and `restore`, with a faulty bucket.
- [scheduler-seeds](measurements/scheduler-seeds.md): The scheduler's tests with other seeds, and each failure's cause.
- [stall-workloads](measurements/stall-workloads.md): Fault workloads with new seeds, and the cases, after the fixes of stalls.
