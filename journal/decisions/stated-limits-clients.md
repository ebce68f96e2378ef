# Stated limits of the clients

The fault model has crashes, partitions, stale aggregators, dropout and revocation storms. It has no party that lies.
Each section takes a documented limit that is narrower than the requirements, and says what was fixed and why the rest stays.

## The device limits training to the signed columns

**No fix exists at the exchange.** The records never leave the device. Two devices that read different columns can upload the same bytes,
so no check of an upload can accept one and refuse the other. A proof of the computation would not help, because the device also chooses what it presents as each column.
Attestation would only move the trust to the code on the device.

Where a library reads the records, it reads only the signed columns (`TestRemovedColumnIsNotRead`). With `wrap_client`, the app's own code holds them,
and a library cannot stop other code in its process from reading that process's memory. An app whose `fields` are false is a device that lies.

## Editorial amendments, and grants of format 1

**Outside the fault model.** A mandate must name the study, purpose, data fields, expiry and compensation.
A grant of format 1 signs exactly these. The editorial mark applies only to texts: `protocol.KeepsConsent` ends coverage at any widening of a value,
with or without it (`TestAmendmentKeepsCoverageOnlyIfItNarrowsOrIsEditorial`).

The meaning of the terms therefore changes only if the ethics board falsely certifies that it did not. The patient's audit shows both texts and the mark.
Removing the mark would end this limit. It stays because the project's design requires it: a corrected spelling would otherwise stop a study until its patients sign again.

## A stolen node acknowledges a revocation

**Outside the fault model:** this is a server that lies. To a client that has reached no honest server since the theft, the thief has the same
keys and gives the same responses as the node did. Only acknowledgements that a majority of replicas signs would tell them apart, which is Byzantine fault tolerance.
A client refuses the node from its first contact with an honest server (`TestClientRefusesARevokedNodeUnderAnyNameAndAfterARestart`).

## A closed page, and a compromised portal

**Fixed where the browser allows it:** with Background Sync, [the service worker sends the revocation](../bugs/portal-closed-page-sends-no-revocation.md).
The browser decides when and how often it tries.

Firefox and Safari lack that API, and **no fix exists** there. `sendBeacon` makes one attempt while the page closes, when the ledger is still unreachable.
A push message needs a server that knows of the revocation, which is what is missing.
A revocation counts as saved only once it is acknowledged, and until then the page says "Not saved yet" and "Keep this page open".

Whoever controls the portal's server supplies the code that uses the key, and whoever controls the browser has the key. Both are **outside the fault model**.

## A returning patient starts with new budgets

**No sound fix exists once the account is closed.** A closure ends with the registrar deleting the only link from the ID to the person.
A returning patient and a new one then give the ledger the same input: a new ID and new keys.

| Alternative | Why it was rejected |
| --- | --- |
| Keep a hash of the person's identifier | Anyone who can compute it finds the closed account, which undoes the closure's purpose. |
| Count the budget per device, across patient IDs | A device cannot tell a returning patient from its next owner, and a new phone starts at zero anyway. |

No signed budget is exceeded: each account signs its own grants, and the ledger keeps each within its budget. A person who joins one study
under two IDs has signed two budgets, and their privacy loss is the sum. A patient who only loses a key keeps the ID and the spent budgets.
