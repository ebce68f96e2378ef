# Signed writes, and devices in the ledger

A model designed and built this. Except where a test is named, the options were compared on paper.

## The problem

- A client discards a rejected write while copies of it may be in flight, so a rejection must be final. No write signed a time, so the ledger stored rejections permanently, under three limits.
  Beyond one of them [a rejected write applied later](../bugs/unauthenticated-write-applies-later.md), as did [commands rejected at an earlier cluster version](../bugs/cluster-version-rejection-applies-later.md).
- A revocation signed a cluster ID and a study ID, and a restore changes both. Three clients therefore signed revocations again, replaced one by another, and stored each twice. Several loss bugs came from that code.
- Only a browser knew its patient's devices, so a second browser or a pending grant brought a removed device back.

## The design

- A grant, key authorization or device link signs a **validity**: its key's position, a cluster version and an expiry. A failed authentication is then final without a row. Other rejections are rows ordered by expiry, and each entry deletes up to 1,000 expired ones.
- A revocation signs the exchange ID and the study's name. Clients keep it in an append-only outbox, and resend it to a successor.
- A device removal is a revocation: it never expires, and uses the outbox. It adds one history event for each mandate that it ends, so audits, grant conflicts and the consent stream needed no new concept.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| A grant of format 2 at version 4 | Accept it under the rules of version 3. | Refusing it would delete those rules at version 4, but break every earlier app and portal when the last replica is upgraded. A rolling upgrade needs the code anyway. |
| Such a grant that fails authentication | `unavailable`, with the cause. An earlier program with a wrong key waits for its timeout. | `BAD_SIGNATURE` without a row is the bug. A row lets anyone write to the log. |
| A revocation while the ledger is at version 3, which an offline client cannot know | Send format 1 with the same nonce. Version 4 looks up the write IDs of all encodings. | A read of the version first delays revocations. Two independent writes could end a later grant. A table by nonce needs a migration that reads archived records. |
| A command that names version 3 | It applies at version 4, with permanent rejections. | Refusing it is not final: a replica that still sees version 3 must remove the validity from a copy, which then applies. |
| A maximum lifetime | None. The sender's row limit bounds the storage. | "Too far ahead" is a rejection whose cause ends, so it needs a row itself. |
| Devices of existing mandates | Derive them from the grants, which stay in the database while their mandates are active. | A row for each device of each grant would migrate millions of mandates in one entry, and add a write to every grant. |
| Linking a removed key again | Never. The device makes a new key. | A link that names the removal's position would let a grant that waited in another browser apply. |
| A repeated revocation | A new entry. Its call then sends the pending ones. | Sending them first, or at once, delays the new one, and gives the ended mandates to a receipt that the patient does not see. |

## What went wrong

- After an incomplete restore, a resent revocation can return its original receipt, which precedes the restore. The next grant named that position, and got a conflict (`TestIdentityFileGrantsAgainAfterEachRestore`).
  The client now tries position 0, which the ledger accepts only directly after a restore.
- The in-memory filter that spares a revocation its row read was keyed by the write ID, and would have missed the other encoding. It is now keyed by the nonce.

## Costs

None was measured. A Go client's grant first reads its key's position, which it reuses for a minute, and a command first reads the cluster's time. A revocation reads nothing.
Replicas keep each removed device in memory. The benchmark's initial grants keep format 2, so that a repeated setup repeats the same writes.

## Independent test

A model that wrote none of this tested it on a loaded machine. It found four bugs:
[an earlier device's revocation](../bugs/earlier-device-revokes-nothing.md), [a retry after a complete restore](../bugs/successor-rejects-committed-grant.md),
[a stale ledger time](../bugs/stale-ledger-time-expires-writes.md) and [a removal's receipt](../bugs/removal-receipt-names-all-studies.md).

| Tried | Result |
| --- | --- |
| 40 removals while the devices upload, then a complete restore, 20 times | No later version included one, each new grant got `DEVICE_REMOVED`, and `verify` passed. |
| Offline revocations by 116244a and 1716145b, then a grant by the current program | The new mandate stayed active. |
| 1716145b with an identity file that holds a grant of format 3 | It fails with an error, also to revoke. The changelog says so. |
| A pending file that is empty, truncated, `null`, `{}` or has a wrong type | A new revocation succeeds. With an empty file, Python lists no mandates and names the file. That file's revocation is lost, whereas 1716145b had a second copy. |
| Empty answered files | They are ignored without a message, so they would not be resent after an incomplete restore. |
| One pending revocation among 30 that the ledger rejects | All were answered, and the grant after them acknowledged, in 0.2 s. Go sends them in sequence, because `Observe` runs on the calling goroutine. Python sends them concurrently. |

These were fixed afterwards: [earlier devices](../bugs/grant-format-stops-earlier-devices.md), [typed terms in earlier Python](../bugs/typed-terms-stop-earlier-python.md), [damaged files](../bugs/damaged-outbox-file-loses-revocation.md),
[the sequential outbox](../bugs/go-outbox-is-sequential.md), [a removal below version 4](../bugs/removal-below-version-4-ends-nothing.md) and [a grant's audit read](../bugs/audits-delay-grants.md).

A second tester, also a model, found that [the signature for earlier devices could apply a rejected grant](../bugs/earlier-format-of-a-rejected-grant-applies.md).
