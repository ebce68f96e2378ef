# A grant that got `GRANT_CONFLICT` applied after a revocation

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** A grant named a previous position beyond the last record, and got a final `aborted`. The patient's revocation then got that position, and a copy of the grant created a mandate. No known client signs such a position.
- **Cause:** The ledger stored no conflict, on the assumption that its cause never ends.
- **Fix:** From cluster version 3, it stores a conflict whose previous position is beyond the last record. A conflict at cluster version 2 is not stored, because replicas of 1f132b5 would differ; that belongs to [the open bug of upgrades](cluster-version-rejection-applies-later.md).
- **Test:** `TestGrantThatNamedAFuturePositionStaysRejected` failed without the fix.
- **Cost:** Such a grant counts toward the 1,000 stored rejections of a patient's key. Other conflicts store nothing.
