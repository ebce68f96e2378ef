# Does the benchmark send what real devices send?

## Counts

Each column is one run of 96 s on its own cluster of one replica and one aggregator: 24 linked devices, each in three studies with rounds of 8 s and
cohorts of 8. Windows lasted 5 s, with exponential sleeps of 11 s, and each was a new process. `bench` ran with `--cold-start` and drew other windows.
Handshakes and requests are the aggregator's metrics. A proxy counted the real devices' ledger connections.

| | Always on: `bench` | `device run` | Python | Windows: `bench` | `device run` | Python |
| --- | --- | --- | --- | --- | --- | --- |
| Connections to the aggregator | 638 | 565 | 563 | 136 | 135 | 138 |
| Declined | 524 | 422 | 444 | 0 | 0 | 0 |
| Full handshakes | 24 | 30 | 24 | 24 | 24 | 138 |
| Resumed handshakes | 90 | 113 | 95 | 112 | 111 | 0 |
| Requests | 437 | 561 | 523 | 447 | 463 | 477 |
| Requests plus declined connections | 961 | 983 | 967 | 447 | 463 | 477 |
| Ledger calls or connections | 0 | 96 | 96 | 0 | 69 | 69 |

Always-on devices came equally often, but more of the real ones' visits reached a request. The runs had different schedule keys, and the cause was not isolated.

## What the benchmark leaves out

- The reads in the 15 minutes after linking, which are all of the ledger traffic above: at most 30, once per device. The workloads' devices were linked long ago.
- One read at each start of an always-on Go device.
- A full handshake for each Python process, because `ssl` cannot save a session.
- The portal's reads. A visible page fetches the audit when it loads and then every 15 s, so a real revocation comes with at least one audit.
  `commons_short.json` has 0.3 for each revocation.
- Discovery in an outage of the aggregators. A generator's devices share one server list, whereas each real one asks the ledger at a random time within 6 hours.
- Devices that never return while their mandates last, as after an uninstall. With an outage, they [stopped a study](../decisions/lead-bound.md#a-stall-that-the-bound-caused).
  The promise check has none either. Only the scheduler's simulation does.

## Checks that could not fail

A rounded download has no hash, and seeded updates do not depend on the model, so a download of the wrong version passed. After the timed phase,
`bench` now compares each study's latest download with its version and with the previous one. `device_ledger_call_count` now includes discovery.

Two inaccuracies remain. A check-in that its window's end interrupts is not recorded, so it does not mark its round as unreachable.
`retried_device_request_counts` counts an attempt once for each study that was due.

The promise check's largest model has 4,099 parameters, so compressed downloads and BLAKE3 meet none of its faults. A rule without any check passes, but each had one with seed 71.
