# False claims of connection priority delay staff and exclude patients

- **Status:** fixed
- **Found by:** a review of the code by a model. `BenchmarkConnectionsBesideFalseClaims` in `test/callers` reproduced it.
- **Symptom:** One address repeated a ClientHello with the claim on 3,000 connections, at a replica with one thread. An operator's new connections took 596 ms at p50 and up to 1.8 s. Most connections without a credential got no answer in 10 s. Without the flood both took 9 ms.
- **Cause:** The replica accepted only two connections per handshake, so the flood kept the listen queue long. The socket filter then dropped every request without the hop limit of 255, which the flood had. Claims also shared one list, newest first.
- **Fix:** Until ordinary connections fill the pending queue, a replica accepts 32 per handshake and uses no filter. Claims are served round-robin by source address, and shed from a source with many. Sources that have authenticated have a queue of their own, and the last quarter of the reserved slots.
  In two runs, the slowest connection then took 0.33 s for the operator and 0.42 s for the others.
  A flood that holds 52,000 connections open, or opens them faster than a replica accepts them, still delays everyone. That needs filtering in the network.
- **Test:** `TestFalseClaimsNeitherPassNorDisplaceAValidOne`, and `TestLongListenQueueAdmitsOnlyPriorityRequestsUntilItIsEmpty`, which now requires a full pending queue. Both fail without the fix.
- **Cost:** One `getpeername` for each pending claim and each authenticated connection.
- **Expected failure:** None. The remaining flood is a limit of the design, and only a load at full size shows it.
