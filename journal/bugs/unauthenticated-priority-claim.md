# A client can claim connection priority before it authenticates

- **Status:** open
- **Found by:** a review of the code by a model.
- **Symptom:** None was observed.
- **Cause:** The claim is an ALPN name, and it must be read before the handshake whose cost it schedules.
- **Fix:** None. By the code, claimants get half of the handshakes while others wait, and a false claimant is closed after its handshake, so it gains no call. A silent one yields after 1 s, and a slow one now as any other anonymous connection does. A flood of false claims can still delay the new connections of nodes and staff. Preventing that needs a secret in the ClientHello, which is a new protocol.
- **Test:** `TestOnlyACredentialPassesTheWaitingPatients` shows that a false claim is not served. No test shows the flood.
- **Cost:** None.
