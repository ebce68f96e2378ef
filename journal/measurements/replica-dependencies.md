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
| Its MANIFEST | – | – | **Blocked snapshots until the scrub.** [Now exits](../bugs/damaged-manifest-blocks-snapshots.md) beside a majority, and rejoins | As for the tables |
| Its OPTIONS | – | – | Continues | **Blocked snapshots.** Now treated as a damaged MANIFEST |
| `state/marker.*`, at a start | – | – | – | Rejoins |
| `state/segments/`, without a segment | Continues | Continues | – | Continues |
| `snapshots/` | **Blocked snapshots.** Now transfers the leadership | The same | – | Continues |
| `models/`, with only `progress.json` | Continues | Continues | Continues; [with a study it did not](../bugs/damaged-progress-file-stops-publication.md) | Continues |
| `ballast` | – | – | – | Continues |
| `members.json` | Continues | – | Continues | Continues |
| `credential.pem` | Continues | – | – | Continues; a start exits and names the file |
| `archive-key.pem`, without an archive | – | – | Continues | – |

Separate cases cover [mount points](../bugs/mounted-raft-directory-blocks-recovery.md), [inodes](../bugs/inode-exhaustion-panics-replicas.md) and [failed fsyncs](../bugs/failed-table-sync-does-not-exit.md).

## The remaining files

An independent tester, a model, ran each fault once at 97813ce6, with three ledgers, an aggregator, a witness and two patients. The faults are those above, and hit one replica.
"Continues" here means that it answered a revocation, a confirmed receipt and the operator's status call, during the fault and after a restart. Revocations succeeded in every run.

| Path | Slow | Full | Damaged | Absent |
| --- | --- | --- | --- | --- |
| `access-log/` | **Reads of staff waited for over 30 s**, and kept their role's slots. With only the fsync delayed they fail in 5 s | Reads of staff get `unavailable` | Continues | Continues |
| `cosigned-checkpoint.json` | **A receipt was not confirmed within 2 s** | Continues | Continues | Continues |
| `node.json`, with a secret rotation | Continues | Continues, and logs the failed rename | Continues; `node rotate-secret` and a start exit and name the file | Continues; a start exits and names the file |
| `cluster.json` | Continues | Continues | Continues; a start exits and names the field | Continues; a start exits and names the file |

`status` exited with 0 in all of these runs. It also did so with **one flipped bit in the secret of `node.json`**: that replica started, refused valid enrollment codes with `unauthenticated`, and issued codes that the others refused (2 of 2 runs).

## An independent test of the fixes

Also at 97813ce6, once unless stated. In the rows that count revocations, each was resent at the end and kept its position.

| Fault | Result |
| --- | --- |
| A gateway needs a snapshot, a voter is dead, and the leader's MANIFEST has a flipped bit | **The leader exited and rejoined empty, which left no majority** (2 of 2). It served before these fixes. |
| A voter needs a snapshot, and both other MANIFESTs have a flipped bit | **Both exited and set their data aside** (2 of 2). They served before these fixes. With one such MANIFEST, revocations took at most 0.9 s. |
| A gateway needs a snapshot, and every `snapshots/` is read-only | **37 and 39 exits in 45 s**, against none before these fixes. If those are full instead, the leadership moves every 10 s. |
| A voter's table syncs stall during 2.4 million enrollments, and the leader dies | Revocations stopped until that leader returned after 20 s (730 revocations). Before these fixes they took at most 0.4 s. Meanwhile the leader created a refused snapshot twice a second. |
| Table syncs stall beside a dead voter | Batches were throttled, and the backlog stayed below 64 MiB (1,709 revocations). |
| 18 kills at renames of the quarantine of a mounted `raft/`, or `raft/` and `state/` | Rejoins (262 revocations) |
| A pause or kill during each of 10 snapshots, 6 of them with a second transfer | Continues (1,286 revocations) |
| An upgrade from 1716145b with 623 MiB of log, and 5 kills during its start | Continues, with a peak of 1.9 GiB of memory (1,149 revocations). Three earlier attempts stayed below 512 MiB: one was stopped, and two passed with 340 MiB, at the registrar's quota. |
| A snapshot of about 17 MiB with 20, 30 and 38 MiB free on 256 MiB | The first was refused, and the others restored (1,102 revocations). |
| `backup` with 2 MiB free, a read-only `snapshots/` or a damaged MANIFEST | No exit. A backup creates a checkpoint only after a segment is lost, which was not run. |

The former test of a start without inodes still shows its panic: a file creation that fails with ENOSPC although `statfs` reports free inodes.

Since fixed: that [panic](../bugs/inode-exhaustion-panics-replicas.md), the [exits at a checkpoint](../bugs/failed-checkpoint-ends-majority.md), the [stalled voter](../bugs/stalled-voter-withholds-acknowledgements.md),
the [secret](../bugs/damaged-secret-refuses-codes.md) and the [blocked writes](../bugs/blocked-file-holds-reads-and-confirmations.md).

## Only read

| Path | By the code |
| --- | --- |
| A log archive in a directory | Each call ends with its context, and an absent root counts as unreachable. |
| `revocations/` | A failure to save uncommitted revocations is a warning. One for a diverged ledger fails the start. |
| `quarantine/` | On a full disk the start fails. Its files can take the space that the snapshot needs. |
| A witness's `data/` | A missing key, a malformed head or a log that differs from it gives the state `lost`. A damaged snapshot causes a replay, and other errors at a start exit. |

Not examined: a witness's slow or full disk.

## Leads

| Lead | Result |
| --- | --- |
| A follower below its reserve needs a snapshot; ignored snapshots take its space | [Partly fixed](../bugs/snapshot-refused-for-space.md) |
| A follower with a long apply lag wins an election | [Fixed](../bugs/lagging-leader-delays-writes.md) |
| A replica exits at every start after a persistent read error, without another majority | Unchanged. It exits with the cause. [Setting that data aside stopped clusters permanently](../bugs/transient-read-errors-stop-cluster.md). |
| A stalled follower has the longest log, and every other log has a conflicting entry | [Open](../bugs/stalled-follower-with-longest-log.md). In the simulation, stopping the stalled replica ends the wait. |
| After a fatal error, the exit waits for its workers | [Open](../bugs/fatal-error-waits-for-disk.md): a call that blocks in the kernel or in Pebble's write stall delays the exit without a bound. |
