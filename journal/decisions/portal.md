# The portal: trust, enrollment and device linking

These choices rest on reasoning about trust and failure. None was benchmarked, because none is on the critical path.

## Where the page is served

Browsers do not trust the cluster's CA, and they bind IndexedDB keys to one origin.

| Option | Verdict |
| --- | --- |
| Each replica serves the page | Each replica is another origin, so the key is lost with the replica. It also needs a public certificate on the Raft port, and browsers may prompt for the optional client certificate. |
| One origin, and the page calls all replicas with CORS | Every replica needs a public name and certificate. |
| **A stateless relay** | Chosen. It reuses the Go library's retries. It costs one hop, and one more process to deploy. |

The relay holds no credential. A relay with the registrar's credential would have needed no new procedure, but would have
put the power to read every audit and to replace every key on the most exposed process.

In one trial `up` chose port 10080 for the portal, and Chromium refused it as an unsafe port. Reserved ports now begin above it.

## Enrollment codes

A table of codes in the ledger would allow short codes and the cancellation of a single one. It would also add record kinds
for the state machine, the verifier and the checker. Instead a code is a MAC over the registrar, the expiry, the patient ID
and the key generation that it may create. A patient ID enrolls once, and all rotations to one generation share a request
ID, so the existing rules consume the code. The cost is 48 characters, so the CLI also prints a link.

The first version used one MAC key for all registrars, which left a revoked registrar's codes valid for up to 30 days. The
key now depends on the number of that registrar's revoked credentials.

## Device linking

| Option | Verdict |
| --- | --- |
| Download each signed grant, and import it on the device | One manual step per grant, and the device never learns of a revocation. |
| The device asks for all grants that name its key | Anyone who has seen the public key could name it in their own grant, and make the device train. It also needs an index by device key. |
| **The device learns the patient's ID and key fingerprint once** | Chosen. It verifies every grant itself. |

## Reasons in round counts

Aggregators discard a round when it ends, so the reasons go into the round's ledger record. They are bitmaps per refusal code
until the coordinator counts them: with plain counters, a device that retries at another aggregator would count twice. Only a
refused upload does the extra work.
