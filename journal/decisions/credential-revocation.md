# Revoking a credential by name

## Problem

At 116244a, `credential revoke` sent the serial numbers that its copy of the cluster directory knew. From an older copy it exited 0 and
left a newer certificate valid. A cut-off replica served numbered models from its own state, also to a credential that the majority had revoked.
A study went on publishing after its owner's credential was revoked.

## Options

Certificates are issued offline, and all begin in the year 2000, so neither the ledger nor a certificate tells when one was issued. A name must
stay usable, because it owns studies. Only the last option was built.

| Option | Fault |
| --- | --- |
| Block the name for good | The owner's studies could never run again |
| An issue time in each certificate | An issuer's clock that is ahead lets a certificate survive its revocation |
| A generation in each certificate | The issuer must know the count of revocations, which an older directory does not |
| **Refuse every certificate of the name, except those that an operator registers afterwards** | A new certificate of a revoked name needs one call to the ledger |

Its failure is a refusal with a clear message, and it depends on no clock. The same registry tells whether a study's owner has a valid credential.
Commands carry the caller's certificate, so one that races with the revocation is rejected at its position in the log. Otherwise it would
register a revoked certificate as a new one.

The upgrade cannot tell a researcher's renewed certificate from a dismissal, because both left a revoked serial number. It stops that researcher's
studies until the ledger sees a valid certificate.

## The cut-off replica

A lease would save one read barrier per download by a person, which is rare, and would leave a window. So every client's `GetModel` waits for a barrier.
Aggregators still read applied versions without one. `TestReplicaWithoutAMajorityServesNoModelToAClient` fails at 116244a, which serves the model.
