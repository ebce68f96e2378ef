# Recovery

## Problem

Raft assumes that a disk never forgets. With the library alone, A and B commit a revocation while C is
cut off, A dies, B returns from an older copy, and B and C lose the revocation without an error. With A
alive, B panics instead. A replica cannot tell from its own log whether it is intact, and it must still
restart while one of three is dead for good.

## Choice

A replica starts with no Raft node at all and only exchanges probes. It creates the node after one of
two decisions, and both yield the same pair of limits: a term in which it has already "voted", stored as
a vote for itself, and a last entry that a candidate must have.

- **A leader admits it.** The leader commits the new incarnation without it. The limits are the
  leader's term and that entry. A forgotten vote in a later term is harmless, also with five replicas:
  that candidate's log predates the entry, so the majority that holds the entry refuses it. The answer
  also names the last entry that the old incarnation acknowledged, which the replica checks against its log.
- **No leader.** The limits are the highest term and the best voter log among probes that echo one of
  this start's own. With all members reachable that is enough. With fewer, any evidence of a rollback blocks.

Until it is admitted, a replica ignores the commit index of heartbeats, because that index assumes its
old acknowledgements. The library's panic on a short log is never suppressed.

## Smaller decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Incarnation numbers | Start count times 10^9 plus a random number, stored before first use | A counter repeats after a rollback. The wall clock may be a year wrong. |
| A rolled-back log | Keep it under the new Raft ID; it is a valid old Raft log | Discarding it costs a snapshot and may destroy a last copy. |
| Membership entries | Each holds the whole membership; Raft's changes are the difference | Separate entries for removal and addition need a resumable sequence. |
| Election timer | The core's own, seeded; only a leader ticks Raft | Raft draws its timeout from crypto/rand, so a seed would not reproduce a run. |
| Torn write or damage? | An unsynced empty frame after each fsync marks the record as once durable | Treating every bad tail as damage would remove a voter after an ordinary power loss. Treating none as damage drops acknowledged entries silently. |
| Stalled leader disk | Transfer leadership only if a follower is ahead | A plain fsync timeout causes elections when all disks are slow. |
| Partial partitions | Relay any envelope, Raft's too | Relaying only requests leaves the cut-off replica unable to read. |
| A majority of empty disks | Wait for good | Reusing the old Raft IDs would hide a probable loss. |

A commit index that only a probe reports needs a restart of the Raft node (`commitLatestMembership`):
configurations take effect at commit, so a replica could otherwise wait for the vote of a removed member.

## What went wrong

- **The best log belonged to a learner.** The first version took the best of all reachable logs. In
  seed 967, 1 of the first 1,500, a leader had sent its last entries only to a learner, which cannot win,
  and the cluster never elected a leader. Only voters' logs count now. That is safe only if a promoted
  learner knows of its promotion before its copy of a write counts, so the leader proposes no batch
  behind an uncommitted membership change.
- **A rolled-back leader kept its Raft ID.** It restarted before the others had elected a successor, saw
  all replicas and no leader, and took part. No entry was at risk, but it counted as a voter without its
  models. A suspected replica now gives an intact majority 2 s to elect a leader and replace it.
- **The quick seeds missed three safety checks.** Of seven mechanisms removed in turn, the simulation's
  tests caught four: the cold-start evidence, fsync, the candidate's minimum entry, and acknowledging only
  after the write. They missed the forgotten-vote limit, the acknowledged-entry check and the discarding
  of earlier incarnations. Scripted tests in `core/recovery_test.go` now catch those.

## Measurements

Three replicas in one process on a shared 32-vCPU AMD EPYC guest, real disk, mutual TLS on loopback.

`BenchmarkFailover`, 20 stops of the leader: the next write is acknowledged after a median of 336 ms, at
most 766 ms. The leader is closed, not killed; followers use only timeouts, so they cannot tell.

Three `fedfence ledger` processes without other load, timed with one `fedfence patient enroll`, which takes 0.03 s by itself:

| Fault | Time to an acknowledged write |
| --- | --- |
| SIGKILL of the leader, 11 times | median 0.36 s, range 0.30-0.37 s |
| SIGKILL and restart of all, 3 times | 0.32-0.46 s |
| One replica dead and another restarted, once | 0.97 s |

Seeds 0 to 3,999 of `TestRandomFaults` pass, each with 20 simulated seconds of faults.
