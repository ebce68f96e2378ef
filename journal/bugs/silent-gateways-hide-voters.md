# A write waits at silent gateways while the voters have a majority

- **Status:** fixed
- **Found by:** a model that checked the stated limit "if all gateways lose the voters, a write takes about 10 s" against the code.
- **Symptom:** With four gateways and one of three voters paused, a revocation was not acknowledged within 50 s.
- **Cause:** A write keeps three attempts open, so that one reaches any majority. Attempts at gateways counted too, and each waited 56 s or more for its handshake. With more than three gateways, the write also skipped the voters until a gateway refused it.
- **Fix:** In the Go and Python libraries, only voters count toward the majority. Only one attempt waits at a gateway, and voters are skipped for at most 3.5 s. The same revocation took 4.5 s. The heuristic that classified gateways as busy or stopped is removed.
- **Test:** `TestRevocationPassesPausedGatewaysAndAPausedVoter` on real processes, `client/gateways_test.go` on a virtual clock, and `test_rotation.py`. The Go tests fail without the fix. They replace two tests of the heuristic, one of which required that a write stays at silent gateways.
- **Cost:** A backlog older than 3.5 s, and reads that three gateways failed, now load the voters. That was not measured at [ten times the Commons](../decisions/gateways.md). With five voters and gateways, a write can have four connections. Devices with an earlier library keep the delay.
