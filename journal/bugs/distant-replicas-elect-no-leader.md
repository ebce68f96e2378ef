# Replicas that are far apart elect no leader

- **Status:** fixed up to 1.6 s. A round trip above 500 ms is unsupported, because it cannot confirm a clock within 250 ms, and `status` names each such link
- **Found by:** a model, from a tester's lead, on real processes behind delaying proxies.
- **Symptom:** With a round trip of 0.6 s between all replicas, no write was acknowledged in 60 s after a start, also in release 1f132b5. A follower at 1.6 s answered `unavailable`.
- **Cause:** Three timeouts ignored the round trip. The TCP and TLS handshakes had 1 s together. A probe was stale 750 ms after the one that it echoed. A new leader checked its quorum after 500 ms, before any response could arrive.
- **Fix:** A dial has 10 s. Another attempt overlaps it every second, so a partition's end is noticed as soon as before. The other two timeouts add the base round trip, for a probe at most 2 s. The longer dial alone was tried, and left the cluster without a leader.
  Two limits remain. At 3 s no leader is elected. By the code, a route that lengthens in operation counts as congestion until the base round trip has drifted up, at 0.5 ms per second. Meanwhile a replica that restarts more than 750 ms away does not rejoin. Without any bound, a replica could not tell a slow peer from a dead one.
- **Test:** `TestSenderKeepsOneConnectionAfterSlowOrLostHandshakes` and `TestDistantReplicasCommitAfterARestartAndALeaderCrash` failed without their fixes. `TestStatusNamesUnsupportedLinksBetweenReplicasThatElectNoLeader` has 3 s. On real processes the first write took 12 to 16 s at 0.6 s, and 32 s at 1.6 s, set-up included.
- **Cost:** Up to 10 concurrent dials to each silent replica. A snapshot to one fails after 10 s, in place of 1 to 2 s. A distant replica's failure is noticed one round trip later.
- **Expected failure:** `TestKnownBugRestartedReplicaDoesNotRejoinAfterItsRouteHasLengthened`. In the simulation, at a round trip of 1 s, it did not serve in 60 s.
