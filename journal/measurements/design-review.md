# Design review

The code was written in parallel, package by package. This review was made by a model that wrote none of it.

## Method

- Tools over the whole tree: a detector of repeated lines, `deadcode` with and without tests, the
  import graph from `go list`, and searches for unused exports, repeated function names and vocabulary.
- Read: `cmd/fedfence`, `client`, most of `ledgerapi`, `audit`, `backup`, `pki`, `demo` and the Go
  code of `web`, and the parts of `ledger` behind enrollment, receipts, restore and audits.
- Covered by the tools only: `replica`, `aggregator`, `coordinator`, `poller`, `deviceapi`,
  `modelstore`, `train`, most of `bench`, the checkers, the Python client and most JavaScript.

## Bugs

| Bug | Evidence before the fix | Fix |
| --- | --- | --- |
| An enrollment code could replace a newer key. Its generation was checked before the proposal, and the shared request ID excluded only codes of the same registrar. | `TestEnrollmentCodeCreatesOnlyItsOwnKeyGeneration`: a code for generation 2 created generation 3. | `RotateKey.key_generation`, which the state machine and the replay check. |
| One revocation that ended a mandate exempted its whole `WriteBatch`, up to 1,000 writes, from the patient's rate limit. | `TestRevocationDoesNotExemptItsBatchFromWriteLimiter`: 70 ms where the limit requires 2 s. | The first revocation of each active mandate commits at once, and the other writes wait. |

Two other fixes of the second bug were rejected. Delaying the whole batch delays a revocation.
Allowing a few other writes per revocation lets a loop of revocation and grant run unlimited. The
chosen fix has a cost: in a batch that must wait, the revocation commits ahead of earlier writes, and
its receipt arrives with the rest. An overtaken grant for the same study then conflicts, so consent never widens.

No skipped check was found in these places:

- The fast path serves only public procedures to connections without a certificate, and calls the same handlers.
- The relay of a recovering replica forwards only `Write`, which the receiver verifies and limits.
- The portal has no credential, so it cannot read an audit by patient ID.
- A forged page token can name only the patient's own contributions.

## Changes

| Finding | Action |
| --- | --- |
| Four helpers and eight inline copies of a cancelable sleep | `timeutil.Sleep` |
| Three readers and five writers of JSON files | `jsonfile` |
| Three functions that sync a directory of a `vfs.FS` | `durable/durablevfs` |
| Three goroutines that cancel a context on a cluster failure | `Cluster.CancelOnFailure` |
| Three tests of whether a grant names a device, and a second freshness bound | `Grant.NamesDevice`, `view.FreshnessBound` |
| `fleet` command importing `bench/config`, and `linkeddevice` importing `fleet` | `netconn.GetIdleConnectionLimit`, and `train` directly |
| Client fixtures in six test packages | `clustertest.NewClient`, `NewRoleClient` |
| Files of `cmd/fedfence` with several jobs | Split: `init add`, `bench check`, `bench generate-faults`, prompts, output files |
| `Model.Apply` and `Authority.Issue`, called only by tests | Removed. `deadcode -test` reports nothing |
| Packages missing from the package table, and an order that imports contradicted | Table rewritten. `TestImportsFollowThePackageTable` checks it |
| Unexported functions named with a bare verb | Renamed in 16 packages |
| Every requirement in `go.mod` marked indirect | Tidied |

## Left

- `cmd/fedfence` imports `view` for two rules. That follows the table, and a copy would be worse.
- Bare verbs remain in constructors such as `ledger.Open`, in methods that an interface of another package requires,
  and in public names such as `Patient.Grant`. `replica` imports the API as `v1`.
- `deviceapi` reads the open file limit itself.
- The five `bench` steps share one file, because they share their flags.
- The two acceptance packages keep separate `exchange` fixtures, with different studies and credentials.
- `promisecheck` and `checker` repeat consent and aggregation on purpose, and `audit` repeats the state transitions.
- A replica that is cut off from the majority serves an applied model version without a read barrier,
  so it accepts a credential that was revoked since. It has only versions from before the revocation.
- A replay does not check the last versions in the receipt of a restore, whose record names no patient.

## Second review: the hot paths

Another model, which also wrote none of the code, read the parts that were added for speed.

**`ed25519x8`: no defect found.** The limb bounds of the assembly were derived again by hand. The formulas were compared
with RFC 8032, and the rules for S, R and A with the library's source. `x/sys/cpu` reports IFMA only if the system saves
the registers. The assembly has no frame, and Go's ABI0 wrapper restores the X15 that it overwrites.
`FuzzVerifyAgreesWithTheLibrary` builds 0 to 8 lanes from chosen secrets, components of small order, encodings and
bit masks: 485,897 executions in 5 minutes gave no disagreement. Fuzzing cannot reach a rare carry, so there the
evidence is the bounds and the comparison with `math/big`.

Eight conditions were removed or weakened in turn, and the tests caught five. Two others are the halves of the identity
test, which imply each other for a curve point multiplied by 8. The last was the check that a point is on the curve,
which `TestDecodingAcceptsExactlyTheCanonicalCurvePoints` now covers.

**Read, with no bug found:** `poller` (lost wakeups, reused descriptors, shutdown, the yielder and the governor), `netconn`,
the listener, fast path and relay of `ledgerapi` (deadlines and buffered bytes at the handover to `net/http`, forwarded
Connect errors), the ledger's storage (`AsyncFlush` and `Checkpoint` without a WAL, the order of commit, head and flush,
the marker file) and the backpressure on bulk writes. This was reading, partly against the libraries' source, without new tests.

| Bug | Evidence before the fix | Fix |
| --- | --- | --- |
| After a cold start, the election and the admission shared one timeout, so a slow election sent a replica back to probing just after a leader appeared. | `TestAdmissionTimeoutStartsWithTheFirstLeader` | The admission's timeout starts with the first leader. |
| A replica elected in the last tick of that timeout still counted as leaderless, and discarded its leadership. | `TestReplicaElectedInTheLastTickDoesNotProbeAgain` | A leader is never leaderless. |

Left:

- Backpressure treats every proposal of two or more commands as bulk, even revocations. In a `WriteBatch` they can wait
  behind other batches and then up to 2 s. A single `Write` never does.
- A silent voter does not count as lagging, so with one of three replicas down, one slow follower causes no backpressure.
- The governor calls `runtime.GOMAXPROCS`, which ends the runtime's tracking of a container's CPU limit. An aggregator
  needs a restart to use a raised limit.
- A relayed write has 800 ms per replica, so under slower commits it ends with `unavailable`, and the client retries.

## Third review: the changes for scale

A model that wrote none of them read the parallel load, the log compaction, the cache sizer, the worker queue, the vector loads and the client's queue,
against the source of Pebble and net/http. It found no wrong answer, lost data or deadlock.

| Finding | Action |
| --- | --- |
| A pooled check-in that waited until the round closed had no attempt, so the checker ignored it. One stalled server could take every slot of its role. | The [queue](../decisions/client-connections.md#a-backlog-on-pooled-connections) is per server, and its wait is part of an attempt. |
| One log write could delete 120 segments, each with an fsync. | At most 8. |
| A new memtable could evict a small block cache until its flush ended. | The cache is also resized when a flush begins. |
| In the smallest cache, a block above 128 KiB is never cached. | Left. The cache grows with the patients, as the filters do. |
| Callers of the patient table select its shard themselves. | Left. |
