# Overdue writes flood the voters

- **Status:** fixed for a slow leader, but not [after an outage of the voters](#what-remains)
- **Found by:** a model, in one of two runs of `commons.json --scale 10` on [separate machines](../measurements/scale-runs.md), at `601751a2`. Another model reproduced and fixed it.
- **Symptom:** About 15 s after the leader's crash, commits fell from 11,000 to between 0 and 2,600 a second. Six minutes later they had not recovered, although the third voter had been restarted.
  The two remaining voters had ten more terms, and no majority confirmed its clock. The new leader's host withheld about half of its CPU time.
  Packets to a voter rose from under 6,000 a second to 45,000 to 87,000, also at the voter that was down. Each machine's network tunnel then used a whole core.
- **Cause:** A write that was 3.5 s old went to the voters, because [gateways may be paused or cut off](silent-gateways-hide-voters.md), and a client could not distinguish that from a backlog.
  The packets of those connections delayed Raft, so every later write became overdue too. The retries of the backlog then sustained the flood without any new write.
- **Second cause:** A replica started only 200 connections a second while 16 proposals per core were uncommitted, which was [meant for a backlog](slow-drain-after-majority-outage.md).
  A gateway with 4 cores and 1,300 writes a second reaches that count at a commit latency of 50 ms. Thirteen gateways then take 2,600 writes a second, which is the observed ceiling.
  That agreement is the only evidence from the run itself.
- **Not excluded for that run:** It was the first in which the leader [replicates up to 4,096 revocations at once](../measurements/scale-runs.md#limits-found-and-changes). A later run with that limit did not collapse.
  The test network is also a suspect. With more than 256 machines its tunnel holds a packet to a peer that has been idle for 30 s, for seconds if many senders start together, as the generators did toward the voters.
  The run's own layout needs fewer machines, but the size of its network was not recorded. The reproduction below needs neither.
- **Fix:** A write that is 0.75 s old probes a gateway that holds it, every 2.5 s and at most nine times. The gateway answers with a TLS alert, ahead of its queue and before any cryptography.
  If it had a round trip to the leader in the last 4 s, the write starts no attempt at a voter for 3.5 s. Go and Python do this. The portal's pools do not, because they bound their connections.
  At a gateway, the limit of 200 connections now counts only the proposals that wait for its window.
- **Test:** `TestOverdueWriteStaysAtBusyGatewaysThatReachALeaderForNineProbes` and the three tests after it, `probes_test.go`, `TestGatewayThatOnlyReceivesHasNoLeaderRoundTrip`,
  `TestBacklogCountsOnlyWhileTheLeaderAnswersAndExcludesAGatewaysWindow` and `test_rotation.py`.
- **Cost:** A slow write opens one short connection every 2.5 s. It still tries a voter 3.5 s after its gateway is paused, killed or unreachable, but a second voter up to 4 s later.
  It leaves a gateway that has lost the leader after up to 8.25 s, and one that confirms and yet commits nothing after 24.25 s. The alert is unauthenticated, so a second attempt still rotates among the gateways.
- **Expected failure:** None. The trigger is intended and [has a test](#what-remains). Only a benchmark at full size shows the flood.

## Reproduction

Three voters shared one core, four gateways two, and the generators three, on a guest that others loaded. Patients sent 400 revocations a second for 40 s, and the leader was killed after 5 s.
That is a thirteenth of the tenfold load per gateway, so every build had its connection limits, windows and minimum admission rates divided by 13.
`tc` limited each voter's port to 1,200 packets a second, in place of the tunnel, until 75 s or later. `SIGSTOP` took half of the voters' time, after one of these triggers.
Each figure is the longest write of one run, in seconds. **Every run above 70 s collapsed.**

| Build | Voters stopped for 450 of every 465 ms, for 14 s | Voters stopped for 5 s | For 10 s |
| --- | --- | --- | --- |
| Before | 84, 77, 74 | 114, 75, 78 | |
| Only the new limit | | 114, 77, 83 | |
| Only a probe, from 2.5 s, which any known leader confirms for 5 s | | 6.2, 82 | |
| Both | | 7.1, 6.1, 6.2 | 84 |
| Only a round trip confirms, for 4 s | 83, 74 | 75, 6.4 | |
| **Also the first probe at 0.75 s** | 9.6, 11.5, 17.9 | | |

Without either trigger the old build did not collapse. With a one-way delay of 40 ms between servers and no fault, the new limit alone lowered the revocation p99 from 3.7 to 0.9 s, in one pair of runs.

## What failed

- **The guess that the limit of 200 connections was the whole cause.** It delays writes, but the flood sustains itself without it.
- **The new limit at voters too.** `majority_outage.json` on 6 cores then took 22, 21 and 54 s to drain, against 20, 18 and 29 s. A voter's handshakes delay every commit, so it counts all its proposals again.
- **Confirming any known leader.** Two testers, both models, blocked only the gateways' outbound traffic. Heartbeats still arrived, and revocations took 11.7 s in one test and never ended in the other.
  Hence the round trip, and the limit of nine probes. One of them then ran 16 faults with both libraries, and the longest write took 7.4 s.
- **The first probe at 2.5 s.** Full gateways shed connections, and a write that three gateways had failed reached the voters before its probe. Such attempts fell from 2,294 to 191 in a shorter run.

| Rejected without a measurement | Why |
| --- | --- |
| An interim HTTP response | Most of a backlog waits before its TLS handshake |
| A longer age before the voters | It delays every write behind paused gateways, and a longer backlog floods them all the same |
| Voters that decline patients | The packets do the harm, even at a stopped voter |

## What remains

A gateway cannot distinguish stopped voters from its own partition, so after 4 s without a leader it sends its clients to the voters. So does a write that has waited for 24 s.
If their packets then saturate the voters' links, the flood sustains itself as before. `TestWriteReachesTheVotersWithin3500MsOfTheLastConfirmedProbe` shows that trigger, which is intended.
Devices with an earlier library never probe.

Voters now [bound the retries of such a flood](../decisions/bounded-retries.md), and three voters on a saturated link recover by themselves. The reproduction above, with gateways and a limit on packets, was not run again.
The run's own trigger may have been [a slow voter that throttled the other](slow-follower-throttles-leader.md).
