# What a server's progress depends on

The rule: a node that cannot work recovers, or exits and can start again, and never hangs while it looks alive.
A developer, a model, listed the dependencies from the code, and broke each on real processes, on a busy machine. Each cell is one run, unless it says otherwise.
The faults were FIFOs, links to `/dev/full`, overwritten and removed files, and `strace` injections. The study had three aggregators, 24 devices and rounds of 3 s, so versions are 3.3 s apart.

Two mechanisms cover them. I/O that a server can continue without goes through `ioqueue`, which bounds the caller's wait.
I/O that it needs is under `watchdog`, which takes the node out of service until the operation returns. An exit would lose an aggregator's updates, and would not repair a disk.
For an aggregator that was [later undone](../bugs/spill-stall-aborts-other-studies.md), so the stalled spill files below show the undone design.

"No effect" means full cohorts at the usual interval. **Bold** cells hung before the fixes.

## Aggregator

| Dependency | Slow or stalled | Full | Damaged | Absent |
| --- | --- | --- | --- | --- |
| Standard error | [**No effect**](../bugs/blocked-log-pipe-stops-study.md) | The same | | Closed: [no effect](../bugs/closed-log-pipe-kills-nodes.md), where it had died |
| Quota and tally files | [**No effect**](../bugs/stalled-aggregator-disk-shortens-cohorts.md). SIGTERM ends it after 10.8 s, with status 1 and the cause. | No effect | No effect, also at a start | No effect |
| `ledger-contact.json`, `replicas.json` | No effect | No effect | No effect | No effect |
| `credential.pem`, `node.json`, `cluster.json`, while running | No effect | | No effect | No effect |
| Spill file | 200 ms per write: no effect. Stalled: [**a gap of 7.4 s**](../bugs/stalled-spill-file-stops-study.md), one cohort of 17, and `/readyz` fails. | No effect | Reads fail: no effect | Not tried |
| The spill files of two or three aggregators | Stalled for 12 to 21 s: no update lost in 29 runs | Not tried | Not tried | Not tried |
| Noise seed file, in a benchmark cluster | [**The study moves**](../bugs/blocked-coordinator-keeps-study.md), with a gap of 3.6 s | Not tried | Never read | Not tried |
| Ledger | Paused: `/readyz` fails | | | `/readyz` fails |
| Other aggregators | [See below](#a-cut-between-two-aggregators) | | | No effect after a crash and a restart |

## Portal and dashboard

| Dependency | Slow or stalled | Full | Damaged | Absent |
| --- | --- | --- | --- | --- |
| Standard output and error | **Serves** | The same | | Closed: serves, where it had died |
| The portal's certificate | **One handshake waits 0.1 s** | | Keeps the previous one | The same |
| The portal's server list | **One call waits 2 s** | Serves | Starts | Starts |
| Ledger | The portal's `/healthz` fails after 3 s, and the dashboard's state after 5 s | | | The same |
| Evaluation command | The state is served. By the code, the command ends after 10 minutes. | Not tried | The state is served | The same, also without a temporary directory |

## Witness

| Dependency | Slow or stalled | Full | Damaged | Absent |
| --- | --- | --- | --- | --- |
| Standard error | **Cosigns** | The same | | Closed: cosigns, where it had died |
| `records`, `head.json` | 1 s per fsync: cosigns. Stalled: [**`disconnected`**](../bugs/stalled-witness-disk-stays-ready.md), and recovers with the disk. | Exits with 1, and starts again | Starts as `lost` | The same |
| `hashes` | As above | As above | Cosigns | No result |
| `cosigning-key` | Read only at a start | | Starts as `lost` | The same |
| Ledger | `disconnected` | | | The same |

The trials of `snapshot` and of absent `hashes` have no result, because the script had rolled the log back, which the replica detected.
A replica, a gateway and `up` also served with a full and with a closed log pipe.

## Only read in the code

- After a rotation, an aggregator writes `node.json`, `retired-keys.json` or the root's statement while its heartbeats wait. With a stalled disk it then counts as dead until the write returns.
- A witness writes a new replica list and `halt.json` under the lock of its status, so with a stalled disk it answers nothing.
- A start that blocks on a file never becomes ready. A witness with a stalled disk needs a second signal to exit.
- The witness's peers are called with a timeout of 3 s.

## A cut between two aggregators

A review of the design suspected that two aggregators refuse every upload once they lose their link, but not the ledger. That did not repeat.
With both peer ports dropped for 60 s, three runs published 16, 16 and 17 versions, the first two before the fixes.
One round had no update, and the later ones had 23 or 24. The longest gaps were 10.8, 10.3 and 9.0 s.

## A panic on the device port

No trigger was found: 3,000 malformed session bodies and requests for unknown paths all got status 400, and so did 3,000 sessions and uploads. They had no valid ticket.
SIGABRT stood in for a panic of the coordinator, at three offsets in a round. It started again at once, and no version was late or lost an update.
The port therefore still does not recover from a panic, which could leave a wrong sum. A sole aggregator loses its open rounds, as in any crash.

## A raised CPU limit

It repeated, and is [fixed](../bugs/container-cpu-limit-not-tracked.md).
