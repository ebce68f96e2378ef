# Cluster version and root comparison

## Problem

A replica rejected a command that it did not know, and a newer one accepted it. Their positions then differed, and nothing noticed.

## Choices

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Where does a member advertise its version? | In every probe. The leader needs a recent one from each member | In the membership: an entry still names the build that a stopped replica had before a downgrade |
| How does the released build halt? It ignores unknown fields | The entry that raises the version begins with a zero byte, which is no Protobuf tag | A new ALPN name: old and new replicas must talk during an upgrade |
| What is compared? | A Merkle root at a position. The peer reads its own root there, outside the Raft mutex | A hash for each Raft index: replicas never report the same index under load, and would need a history of hashes |
| Who halts at a difference? | A replica against which a majority agrees on one root at one position | Any replica that differs from most: three different ledgers would all be set aside |

## Check with the released binary

Three replicas of 116244a were upgraded one at a time, and one went back in between. The version stayed 1 until the last
upgrade. Afterwards the released binary exited on a directory after SIGKILL (the entry) and after SIGTERM (the state's format),
and set nothing aside. With an empty directory it waited, and `member list` gave the reason.

## The upgrade test's first workload

The test's workload was reduced after its first run failed, and passed at `a45416a`. A review found that less strict, so the reduction is reverted. At `f7dd9b1` that first workload was run once more, on 14 cores beside other runs, and it **still fails**.
With current clients, round 7 of one study selected 323 devices for a cohort of 300, and 94.6% of the eligible updates were included, against 95%.
With released clients, at twice their first scale, there was no violation, and revocation p99 was 814 ms against 250. Neither run had a violation of consent or of a model.

Both failures had a cause outside the upgrade. These runs have that workload and its limits, once each:

| Run, at `4f95e18` or just before | Included | Revocation p99 | Violations |
| --- | --- | --- | --- |
| Current clients, one generator process | 51% | 140 ms | 0. The generator lacked a file descriptor for 405,000 dials |
| Released clients, as in the manual's order, four generator processes | 99.96% | 16 ms | 0: **passes** |
| Current clients, four processes | 98.9% | 39 ms | 2 cohorts above 101%, before any aggregator was upgraded |
| The same, but each node restarts as 116244a | 98.7% | 71 ms | 8 cohorts above 101% |

Released aggregators give no appointments, so current clients offer them about 11,000 check-ins a second. At that rate two recounts of a round's quota
overlap, and the later one forgets a block that was granted after the earlier. The last row shows that this is 116244a's own fault, which no order of upgrades avoids.
The test does not exempt it, so its variant with current clients can fail on such a round.
