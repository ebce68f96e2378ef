# A valid ticket got `bad_ticket` at an aggregator that had not yet seen a rotation

- **Status:** fixed
- **Cause:** an aggregator that starts, or whose view was stale, issues tickets with the new secret at once. Another one can lack that secret for 2 s, and its refusal was final.
- **Fix:** a ticket that does not verify is checked again after a quorum read that was requested after its arrival. That read brings every secret that the issuer can have had.
- **Test:** `TestTicketOfAnUnseenRotationIsAccepted`.
- **Cost:** a forged ticket is refused after one heartbeat. Such heartbeats are at least 25 ms apart, however many tickets wait.
