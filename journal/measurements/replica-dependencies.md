# The files that a replica's progress depends on

The rule: a node that cannot work recovers, or exits and can start again. A model ran each fault once, on a busy machine.

Each run had three ledger processes with 135,000 patients, no study and no aggregator. The fault hit the leader, which a supervisor restarted after an exit.
Another replica then took 20,000 enrollments, a new gateway needed a snapshot, and the target was restarted.
*Slow* delays each open, write and fsync by 20 s, and *full* fails each write with ENOSPC, both by `strace`. *Damaged* overwrites 8 bytes of each file.
No batch of enrollments took more than 1.5 s in any run. "Continues" means that the gateway caught up, and that the target served before and after its restart.
"Rejoins" adds a quarantine. A dash was not run.

| Path | Slow | Full | Damaged | Absent |
| --- | --- | --- | --- | --- |
| `raft/` | Continues | Exits, and continues | Rejoins at its next start | Exits, and rejoins |
| `raft/watermark`, at a start | – | – | – | Rejoins |
| `raft/marker`, at a start | – | – | – | Continues |
| `state/store-*/` | Continues; now also [transfers the leadership](../bugs/leader-without-checkpoint-blocks-snapshots.md) | **Blocked snapshots.** Now transfers the leadership | See the next rows | Rejoins (all of `state/`, at a start) |
| Its tables | – | – | Exits, and rejoins | Exits, and rejoins (run only with the fix for OPTIONS) |
| Its MANIFEST | – | – | **Blocked snapshots until the scrub.** [Now exits](../bugs/damaged-manifest-blocks-snapshots.md), and rejoins | As for the tables |
| Its OPTIONS | – | – | Continues | **Blocked snapshots.** Now exits, and continues |
| `state/marker.*`, at a start | – | – | – | Rejoins |
| `state/segments/`, without a segment | Continues | Continues | – | Continues |
| `snapshots/` | **Blocked snapshots.** Now transfers the leadership | The same | – | Continues |
| `models/`, with only `progress.json` | Continues | Continues | Continues; [with a study it did not](../bugs/damaged-progress-file-stops-publication.md) | Continues |
| `ballast` | – | – | – | Continues |
| `members.json` | Continues | – | Continues | Continues |
| `credential.pem` | Continues | – | – | Continues; a start exits and names the file |
| `archive-key.pem`, without an archive | – | – | Continues | – |

Separate cases cover [mount points](../bugs/mounted-raft-directory-blocks-recovery.md), [inodes](../bugs/inode-exhaustion-panics-replicas.md) and [failed fsyncs](../bugs/failed-table-sync-does-not-exit.md).

## Only read

| Path | By the code |
| --- | --- |
| A log archive in a directory | Each call ends with its context, and an absent root counts as unreachable. |
| `revocations/` | A failure to save uncommitted revocations is a warning. One for a diverged ledger fails the start. |
| `quarantine/` | On a full disk the start fails. Its files can take the space that the snapshot needs. |
| A witness's `data/` | A missing key, a malformed head or a log that differs from it gives the state `lost`. A damaged snapshot causes a replay, and other errors at a start exit. |

Not examined: `access-log/`, the stored cosignatures, `node.json`, `cluster.json`, and a witness's slow or full disk.

## Leads

| Lead | Result |
| --- | --- |
| A follower below its reserve needs a snapshot; ignored snapshots take its space | [Partly fixed](../bugs/snapshot-refused-for-space.md) |
| A follower with a long apply lag wins an election | [Fixed](../bugs/lagging-leader-delays-writes.md) |
| A replica exits at every start after a persistent read error, without another majority | Unchanged. It exits with the cause. [Setting that data aside stopped clusters permanently](../bugs/transient-read-errors-stop-cluster.md). |
| A stalled follower has the longest log, and every other log has a conflicting entry | [Open](../bugs/stalled-follower-with-longest-log.md), and not reproduced. Stopping the stalled replica should end the wait. |
| After a fatal error, the exit waits for its workers | Open, and only read: a call that blocks in the kernel or in Pebble's write stall delays the exit without a bound. |
