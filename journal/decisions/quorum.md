# Overlapping recoveries

## Problem

Replacing a voter with a learner leaves two voters of three. A second replacement left one, which acknowledged writes alone.
The simulation had missed it: it never restarted a replica from a copy during another's recovery, and checked only the final history.

It now checks, before any replica applies a write, that a majority of the members has synced it. `TestOverlappingRecoveries`
delays promotions, and restarts any number of replicas from copies of their current files. It failed in 18 of 60 seeds.

## Choice

The leader refuses any change that lowers the quorum below a majority of the members. The refused replica waits. If the other
voters are no majority, the leader steps down, and the cold start with all members takes over.

### An even number of members

With 2k voters no replacement by a learner passes that rule, and at first the operator had to remove the member and add it again.
One entry now swaps the old Raft ID for a new voter. Each old and each new quorum has k of the 2k-1 other voters, so any two intersect,
and the new ID has promised nothing. Every release applies such an entry, because it holds the whole membership.

| Option | Result |
| --- | --- |
| A learner, with a quorum of k | Rejected on paper: writes would be acknowledged on half of the members. |
| The old Raft ID as an absent voter until the promotion | Rejected on paper: it needs a new membership format. |
| The swap, at any time | 2 of 600 seeds stalled for good. Two copies acknowledged their own swaps, and the leader was lost before either had learned its new ID. |
| The swap, only while the other voters are a quorum under their current IDs | Seeds 0 to 1,999 of `TestOverlappingRecoveriesOfAnEvenMembership` pass, with four and six members. |

## What went wrong

That rule was not enough. In each of these runs only a minority of the disks lost data.

| Rate | Fault | Fix |
| --- | --- | --- |
| 1 of 20 seeds | Beside a learner, one of the two voters is wiped. The other is no quorum, so nobody can replace it. The cluster stalls for good. | With all members reachable, the empty voter takes its Raft ID back. Every quorum of two included the other. |
| 4 of about 5,000 | In a cold start a copy acknowledges its own replacement, while the third replica lags. The leader is wiped. Only a learner has the last writes, and the cluster stalls. | The learner sends the voter a snapshot. Committed state is valid from any sender. |
| 1 of 20,000 | The same with a rollback of the leader. The two voters elect each other, and **acknowledged writes are lost**. | No cold start while the voters' logs end before a known committed entry. |
| 1 of 20,000, then 1 of about 30,000 | Only the wiped leader knew that a learner's admission was committed. | The admission carries the membership. The learner stores and reports it. |

[Recovery](recovery.md) had assumed that what only a learner holds is not committed. That is false for a former voter.

Two alternatives were rejected on paper. Proposing a replacement only once the other voters hold the whole log narrows the window to a round trip, but does
not close it. A replica that refuses to acknowledge its own replacement stalls the cluster when the third disk is empty.

Each fault now has a scripted test, because the 20 seeds of an ordinary test run reach only the first.
Each fix was later removed in turn. No test failed for the third, because the snapshot now arrived within the cold start's delay.
`TestVotersThatLackCommittedEntriesWaitForTheLearnersSnapshot` delays it, and fails without that fix.

With these fixes, seeds 0 to 19,999 of `TestOverlappingRecoveries` and 0 to 2,999 of `TestRandomFaults` pass.
