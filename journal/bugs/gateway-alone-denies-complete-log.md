# A gateway as the only survivor of an idle ledger denied a complete log

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** `restore` said "No surviving node confirms", and would have suspended every mandate, if the ledger ended 2 to 5 s after its last commit.
- **Cause:** Gateways and replicas reported the time of their last applied entry as their last contact. An idle ledger commits every 5 s, and a witness needs a contact within 2 s.
- **Fix:** While the archive is attached they make a quorum read twice a second. `node.ContactMeter` records the answers, for aggregators too. Committing the time each second was rejected: it costs every replica an fsync.
- **Test:** `TestGatewayAsOnlySurvivorConfirmsTheEndOfAnIdleLedger`.
- **Cost:** Two quorum reads a second for each replica and gateway.
