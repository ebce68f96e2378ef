# The resubmission after a rollback dropped registrars' commands

- **Status:** fixed
- **Found by:** the tester of the [volume snapshot's fix](volume-snapshot-loses-acknowledged-write.md), a model.
- **Symptom:** The returning replica omitted every `patient rotate-key`. A later revocation of the registrar's credential, or a second key replacement, overtook earlier commands. A replacement by an enrollment code was rejected once the code had expired.
- **Cause:** Replacements without a key generation were left out, 64 records were sent concurrently, and only one of the two expiries was removed.
- **Fix:** A committed replacement gets the generation of its record, and no expiry. Only consecutive signed writes are sent concurrently.
- **Remainder:** A command whose credential has expired, or was revoked by the majority meanwhile, is rejected and logged. Recording it without that credential would give it an authority that the ledger never checked.
  A registrar's command in the very last entries, whose commit the replica had not recorded, is resubmitted only until its expiry, and not at all without one, or if it [replaces a key](resubmitted-rotation-undoes-later-one.md). It may never have been acknowledged.
  The first version of the test met that once on starved cores, so it now reads from the replica before it stops it.
- **Test:** `TestReturningReplicaResubmitsRegistrarsCommandsInOrder`, which failed without the fix, and `TestCommittedKeyReplacementKeepsItsGenerationButNoExpiry`.
- **Cost:** Each registrar's command takes one commit.
