# Pooled clients wait at saturated gateways while the voters have capacity

- **Status:** partly fixed
- **Found by:** measurements of the developers, who are models.
- **Symptom:** The p99 of pooled clients rose to 22 to 51 s.
- **Cause:** A pooled call chose a server at random, and waited up to 60 s for one of its connections. That wait did not count as a slow attempt, so a write tried no other server. With more than three gateways it also [skipped the voters](silent-gateways-hide-voters.md).
- **Fix:** A pooled call starts at the gateway with the shortest backlog. A write that has queued for 0.75 s also tries another server, and a voter after 3.5 s. A read leaves each of its first three gateways' queues after 1 s.

  Four gateways shared one core with 16 busy loops, and got 2,000 revocations and 400 audits a second for 20 s. The voters and an aggregator had two cores, and the generator two.
  Other work loaded all of them, at a load average of 70 to 200.

  | Build | Revocation p99, s | Audit p99, s |
  | --- | --- | --- |
  | Before | 34, 38, 52, 53 | 51, 55, 67, 75 |
  | Without the rule for reads | 5.1, 4.5, 13 | 33, 45, 50 |
  | **After**, with the busy loops in scheduling groups of their own, as in the last run before | **5.0, 9.0** | 25, 24 |
  | After, while the busy loops reduced the share of the voters and of the generator, which lagged by 10 to 21 s | 33, 22, 38 | 48, 40, 53 |

  The fix adds no capacity: audits stay slow, and so do writes if the voters are saturated too. Five of the eight runs with it had a round that selected no device in its first half,
  each with a generator lag above 4 s. None of the four before had one, and their lag was below 1 s. The generator defers devices while its cores are saturated, and the further attempts raised its CPU time from 18 s to between 17 and 27 s. No run isolates that cause.
- **Test:** `TestPooledWriteDoesNotWaitForOneServerWhileAnotherHasAFreeConnection`, which fails without the fix.
- **Cost:** The voters take the gateways' excess, on at most `MaxPooledConnections` from each client. A backlog costs the client up to three attempts per write.
- **Expected failure:** None. Only a benchmark on saturated cores shows the remaining delay.
