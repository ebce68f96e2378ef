# Lost history and the bucket

## Problem

An independent check wiped three disks in turn, each once the previous replica voted. Up to 269 models were lost, and every replica
reported none missing: the repair logged a model that no peer had, and moved its cursor past it. `status` looked only for a majority.

The bucket received records that link patients to studies, unencrypted. The scrub downloaded evicted objects at a disk's rate,
a 403 for an absent key prevented every upload, and one unreadable object ended an upload pass.

## Decisions

No alternative below was built.

- **Lost means that every source answered.** An unreachable peer leaves an item only missing. A lost one stays counted across restarts, and is retried.
- **`status` fails for an unreachable replica too.** A wiped replica that does not listen yet would otherwise let a waiting script continue.
- **Least replicated first.** Every 5 s a recovering replica asks its peers which segments they lack. Ties are shuffled, so two recovering
  replicas first copy different ones. Model files go downward from the head, to where a peer's upward repair stands.
- **A repair rebuilds segments from a backup.** Their bytes depend only on records and models, so backups need no second format, and earlier
  backups work. The replica accepts only content whose hash the ledger has, so no record and no suspension is needed.
- **The encryption key is a ledger record.** A key from the role's secret would be gone after a rotation, and is in no backup. One in
  `object-store.json` is one more file that an operator can lose. Whoever reads the record could already read everything that it protects,
  but not later history, so the revocation of an auditor starts a new key.
- **Ciphertext replaces plaintext under the same name.** New names would leave the plaintext to a permission that replicas lack. The replica
  first fsyncs a local copy, because it overwrites the only one. Nothing is uploaded before cluster version 3: an earlier build would take ciphertext for corruption.
- **A probe object tells the two 403s apart.** If the probe is readable, the key is absent.
- **The scrub reads 18 bytes** with a ranged GET. Unlike HEAD, that shows whether the object is encrypted, and has an error body. A truncated
  object waits for its monthly download. At one request a second, a cycle over a year's segments took days, so the rate grows with the
  bucket, for a cycle of an hour. Listing would take a thousandth of the requests, but needs a third permission.
- **An accepted loss is a ledger record** that names each item. A marker on each disk would be gone after a wipe, and auditors would not see it.
  It applies only while every source answers that it has no copy, so it cannot hide a disk that is still copying.

Three idle replicas with a 3.3 MB bucket of 39 objects on SeaweedFS downloaded 8,755,260 bytes in 60 s before, and 6,480 after (one run each).

## Not solved

- The scrub's limit of 32 requests a second makes a cycle over 7 million large models, a year of the Commons, take at least 2.5 days.
- An object's name is the hash of its plaintext, so the provider can confirm a guess of its whole content.
- Objects keep their key after a node is revoked.
