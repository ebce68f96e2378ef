# Design variants

Each patch is an alternative that was built and measured, and is not the default. Those of the first table were measured at commit `cc936cf`,
and apply there in the form that this commit has. They are complete enough to measure, not to ship: they update no tests or documents.

| Patch | Alternative | Results |
| --- | --- | --- |
| `retry-only` | Retry a rejected `Publish` without a hold | [fence](../decisions/fence.md) |
| `seal` | Fix the manifest with a ledger entry before publication | [fence](../decisions/fence.md) |
| `hold-first` | Hold before the first attempt if a rejection is expected | [fence](../decisions/fence.md) |
| `exclude-at-close` | Subtract revoked updates only at collection | [exclusion](../decisions/exclusion.md) |
| `int8` | One byte per parameter, rounded without bias | [quantization](../decisions/quantization.md) |

```sh
git checkout cc936cf
journal/variants/build.sh /tmp/variants retry-only seal hold-first exclude-at-close int8
journal/variants/compare.sh /tmp/variants hot-storm    # or large-storm, large-model, overload
```

## Method

The machine was an otherwise idle 32-vCPU AMD EPYC guest, on loopback, with fsync. Each series ran three times,
alternating with the others, and the journal lists all three runs in order. The variants of one comparison ran at the same time,
on 8 cores each and one disk. A run has too few rounds for a p99, so "publish" is the slowest round.

| Series | Workload |
| --- | --- |
| Hot storm | `hot_study_storm.json` at `--scale 0.5`, cut to 33 s, pooled. One study has 10,000 devices per round, 16,384 parameters and 500 revocations per second, aimed at its contributors. It closes 3 rounds, and 8 other studies about 19. |
| Large storm | `large_model_storm.json`, cut to 25 s, per-device. One study has 200 devices per round, 1,000,000 parameters and 10 such revocations per second. It closes 4 rounds. |
| 80 ms | The same with `--link-delay 40ms`, on every link between servers, those between aggregators too. |

## Variants of other commits

Each journal entry has its own method. Copy the patch before you check out its commit, which may not contain it.

| Patch | Applies at | Alternative | Results |
| --- | --- | --- | --- |
| `stateless-gateway` | `6a783dc5` | A gateway without a copy of the ledger | [gateways](../decisions/gateways.md), [again](../decisions/hedged-writes.md#stateless-gateways-again) |
| `shuffled-backlog` | `e4b4bd05` | A backlog's handshakes start in random order | [slow drain](../bugs/slow-drain-after-majority-outage.md) |
| `inline-replica-tasks` | `6bffa39` | Socket writes, log writes and applies on the goroutine that steps Raft | [group commit](../decisions/group-commit.md) |
| `signature-lanes` | `a924b0f` | Ed25519 verification with AVX-512 IFMA: faster, but not reviewed by a cryptographer | [signature lanes](../decisions/signature-lanes.md) |
| `device-port` | `a035495` | Poll intervals, socket options and runtime settings of the device port. `device-port.sh` compares them on `device-port.json` | [connection cost](../decisions/connection-cost.md) |
| `device-handshake` | `3f840fb` | Eight changes to the device port, which `VARIANTS` selects for each aggregator | [connection cost](../decisions/connection-cost.md#second-series) |
| `connection-models` | Any | A simulation of alignment and keep-alive policies, and handshakes with other algorithms, uTLS and QUIC (run `go mod tidy` there) | [alignment](../decisions/alignment.md), [connection cost](../decisions/connection-cost.md#second-series) |
| `replica-wakeups` | `ce2f1b9` | A replica's processors, poll interval, entry interval and huge pages, for `replica-storm.json` | [a replica's wakeups](../decisions/replica-wakeups.md) |
| `replica-governor` | `a3f52675` | A replica's thresholds for one core, batch timing, forwarding and huge pages, for `replica-reference.json` | [the replica's loop](../decisions/replica-loop.md#second-attempt-at-half-the-cost) |
| `pebble-options` | `b3aeeae` | Memtable size, compaction thresholds and compression | [consent writes](../measurements/consent-writes.md) |
| `write-without-backoff` | `b3aeeae` | At most 1 s between the attempts of a consent write, also under congestion | [ledger overload](../decisions/ledger-overload.md) |
| `pacer-fast-recovery` | `b9c02bc` | The handshake rate grows quickly after 0.7 s with an empty queue | [a backlog of consent writes](../decisions/write-backlog.md#late-probes-on-an-idle-link) |
| `pacer-loss-only` | `65b88bb` | Handshakes are paced only after a lost segment | [a backlog of consent writes](../decisions/write-backlog.md#late-probes-on-an-idle-link) |
| `presumed-ineligibility` | `765572a` | No further round once only signers without any turn have budget left | [five known faults](../measurements/remaining-faults.md) |
| `lead-cap` | `adf6d90` | No turn for a patient who is 1.5 turns above the level, even in a short round | [the bound of two turns](../decisions/lead-bound.md) |
| `polling-flag` | `cfa4453` | A cap only for patients who check in twice in a round. It was measured with the level of `b466bc8` | [the bound of two turns](../decisions/lead-bound.md) |
| `deferred-uploads` | `042b088` | A disconnected device's upload waits for the uploads and turns of its other studies | [an update's cost](../decisions/update-cost.md) |
| `replica-governor` | `e6c085e` | A lightly loaded replica uses one processor | [an update's cost](../decisions/update-cost.md) |
| `idle-replica-processor` | `88a8957` | A nearly idle replica runs on one processor | [large models](../decisions/large-models.md#less-work-per-byte) |
| `compressed-accuracy` | `5fb6885` | Trains on MIT-BIH with exact and with compressed downloads | [quantization](../decisions/quantization.md#compressed-downloads) |
| `private-beat-accuracy` | `9204027` | Trains on MIT-BIH with a given ε, number of versions and decay | [long runs](../bugs/long-private-run-loses-accuracy.md) |
| `asynchronous-archive` | `b2fe9a38` | No response waits for the log archive | [the log archive](../decisions/log-archive.md) |
| `standby-probe` | `4185ca2e` | A device with a ticket first lets the aggregator decline its standby token | [device transport](../decisions/device-transport.md) |
| `vector-gcm` | `917abb5b` | AES-GCM on 512-bit vectors for the records of `tlspsk`. It is a cryptographic primitive of our own | [an upload's cost](../decisions/update-path.md#a-cipher-of-our-own) |
| `hmac-instructions` | `a23974a0` | The HMACs of `tlspsk` from prepared states, with SHA instructions. It is a cryptographic primitive of our own | [a connection's cost](../decisions/device-path.md#each-step-alone) |
| `one-holder` | `5477c436` | While a majority is down, a write waits at one replica only | [slow drain](../bugs/slow-drain-after-majority-outage.md) |
| `whole-mirror-batch` | `792ff578` | A mirror stream sends up to 2 MiB with one system call | [remaining costs](../measurements/remaining-costs.md#attempts) |
