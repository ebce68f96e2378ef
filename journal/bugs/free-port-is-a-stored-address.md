# `up` and `init add` can choose a port that the cluster directory already uses

- **Status:** fixed
- **Found by:** a review by a model, after test clusters had sometimes not become ready. No such failure was traced to a port.
- **Symptom:** By the code, `init add` on a stopped cluster could fail with "is assigned twice", as in about 1 of 3,000 runs of `TestInitDefaultsToLoopbackAndAddsEmptyNodes`, or give a node the portal's address. About 1 of 1,000 restarts of `up` with six nodes would give that address to a metrics server, and exit.
- **Cause:** Both draw from 5,900 ports, and nothing reserved the stored addresses of stopped nodes or of the portal. The harnesses in `test/knownbugs/lib` only probed their ports, so concurrent tests could choose the same.
- **Fix:** `init add` skips the nodes' addresses, and both commands reserve the portal's first. The harnesses hold UDP reservations, as `demo`, `bench` and the other tests already did.
- **Test:** `TestAddedNodeGetsNoAddressOfAStoppedNode` and `TestUpReservesTheStoredPortalAddress`.
- **Cost:** None.
