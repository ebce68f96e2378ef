# The portal reports no majority while gateways are paused

- **Status:** fixed
- **Found by:** a tester (a model), on real processes. Release 1f132b5 has it too.
- **Symptom:** With two gateways paused, the portal's `/healthz` answered 503, although a revocation took 2.7 s. A load balancer would remove the portal, and patients could not revoke.
- **Cause:** The check was one read with sequential attempts, which start at gateways. Two attempt timeouts, of 1 s and 2 s, used up its 3 s.
- **Fix:** `Client.ConfirmMajority` sends the read to every replica and gateway if it has no answer after 0.5 s, and takes the first answer.
- **Test:** `TestHealthCheckDialsEveryServerWithinOneSecond` on a virtual clock, and `TestPortalIsHealthyWithPausedGatewaysAndAPausedVoter` on real processes. Both fail without the fix.
- **Cost:** A check that takes over 0.5 s adds a read, with retries, at each server. A portal runs one check at a time.
