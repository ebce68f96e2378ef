# One client delays every revocation at a portal

- **Status:** fixed
- **Found by:** a model that reviewed the documented limits.
- **Symptom:** one address kept 4,000 repeated writes in progress. Another address's revocation then took 7.8 to 30 s, in five requests. After the fix it took 12 to 27 ms.
- **Cause:** writes beyond a patient's quota wait at the ledger, and held all of the portal's connections to it. Nothing bounded a client's connections or requests either.
- **Fix:** `web.ClientLimit` gives each address a few slots of its own, beside shared ones, for connections, requests and relayed calls. A rate per address was rejected, because a proxy or a carrier's NAT gives many patients one address.
- **Test:** `TestWaitingCallsOfOneAddressDoNotDelayAnother`, which fails without the fix, `TestClientKeepsOwnSlotsWhileSharedOnesAreTaken` and `TestConnectionWithoutSlotIsClosed`.
- **Cost:** one address has at most 264 writes at the ledger, where it had 256 for each replica. A portal may open twice as many connections. Clients that share an address are not protected from each other, so a reverse proxy must still limit its own.
